# Recover as soon as it is safe

**Rule.** A shard whose log can be sealed is recovered when its node is declared dead. The only wait is for a change of controllers that makes the recovery needless. A build whose log cannot be sealed fails within 40 s of the fault, and says what was lost.

## The waits that were left

| Wait | Cause | Now |
|---|---|---|
| 30 s, if over eight silent nodes were heard by another controller | The count guessed that the build would move. It does not if no controller is better, or if it needs only one of those nodes. | The coordinator asks the function that decides the move, with silent nodes counted as dead. A timeout of 8 s remains for nodes that keep returning. |
| 60 s and then 30 s, if backups died during a recovery | The planner waited for the new owner's error. | The 30 s begin when the log loses its quorum. |
| 6 s before the end of such a build | The cut waited for owners that would never restore their shards. | It takes their partial cuts. |
| 4 s | The 30 s counted from the verdict. | They count from the fault. |

`TestIsolatedCoordinatorRecoversShardsOnlyIfNoControllerIsBetter` cuts a zone of nine off from the coordinator. With a better controller no shard is recovered, so the storm stays away. Without one, the build took over 30 s before this change.
`TestBuildFailsInTimeIfBackupsDieDuringARecovery` covers the second row.

**Built and withdrawn:** publishing the complete revision without a `refresh`. Threads were then `lost` for about 0.2 s, which a client that polls misses, and programs rely on a revision to rise only for a failure or a request. Four tests failed. The console now says when a refresh will show the recovered threads.

## Measurements

60 nodes and three controllers as processes on eight cores of a shared host, with four builds that each pass a number round a ring of 61 threads, and run a command for each lap. One build is paused and refreshed, one is paused and resumed in turn, and two run.
"Silent" is `SIGSTOP`, and otherwise the signal is `SIGKILL`. Times are seconds from the fault, for each run. All builds succeeded. At 814fc310, zones of 4, 10 and 20 nodes took 4, 33 and 34 s.

| Fault | Load average | Paused build complete | New stop complete | Both rings have ended a lap |
|---|---|---|---|---|
| Two nodes, silent | 208 | 3.9 | 3.9 | 4.2 |
| 40 spot nodes: silent; killed | 269; 218 | 4.2; 4.2 | 4.4; 4.3 | 4.4; 4.3 |
| A zone of 20, silent: alone; with the coordinator | 246; 244 | 4.2; 4.0 | 4.2; 4.2 | 4.5; 4.2 |
| A zone of 4 with the coordinator | 269 | 4.2 | 4.3 | 4.4 |
| *With two of four routers and the Raft leader, which coordinates the paused build:* | | | | |
| A zone of 4, silent | 193, 259, 253, 487 | 5.1, 5.1, 5.0, 4.9 | 4.8, 5.4, 4.8, 5.3 | 5.7, 5.9, 5.1, 7.0 |
| A zone of 4 | 317, 348, 589 | 4.7, 4.4, 7.0 | 5.2, 4.9, 10.8 | Up to 9.3, 4.8, 11.2 |
| A zone of 10: silent; killed | 263, 240; 223, 529 | 4.0, 5.0; 4.3, 4.5 | 4.0, 4.3; 4.7, 4.9 | 5.3, 5.7; 4.8, 5.0 |
| A zone of 20: silent; killed | 113, 259, 301; 235 | 4.2, 4.1, 4.7; 5.6 | 4.4, 4.2, 5.0; 6.0 | 4.1, 4.3, 4.7; 5.7 |

The host has 32 cores. Three runs missed 6 s, at load averages above 300, when an ordinary lap took 1 to 2 s. In the one at 317, the logs show every shard recovered after 4.2 s.

The verdict takes 4 s of each. Beyond what is tolerated, 40 of 60 nodes without zones failed the builds after 30.4 to 31.0 s, against 40.1 to 40.7 s before. With all 60 dead it took 37.9 to 38.2 s, since no node can store the log. A failover during the wait begins it again.
The silent spot nodes and the two rows with a coordinator ran before the changes above. Separate machines were not used.

## Details beyond the manual

**A queued build after the loss of the whole pool.** A queued build waits, and `ps` says so, until nodes with its workspace are back, or all but one of the missing nodes are back or removed.
