# Black-box audit

## Problem

All earlier tests were written with the implementation in view. `test/promises` was written from the documents alone, and
run once before any product code was read.

## Findings

No lost or repeated message, inconsistent cut, falsely stopped thread or wrong artifact was found. These were:

| Finding | Cause | Change |
|---|---|---|
| A controller with a corrupt `raft.db` crashed at its start | bbolt panics on damaged pages. It also has no checksums for values, so a flipped byte could have given one controller another state. | A CRC on each value. A damaged file is set aside and the controller catches up. |
| A node with one flipped byte in `format_version` did not start | Damage was taken for another version | Only a number is a version. |
| The log of a held stop changed its order at a failover | The successor collects unsaved lines again | `logs` of a stopped build first saves them. Saving at every stop would add a Raft write to each. |
| 200 threads woken by 200 messages hit in two to five epochs | See below | `node/broadcast.go` |
| A thread with unknown labels failed without a stop | Only the interpreter trapped | The node traps. |
| `spawn_thread(function = f)` was refused; a missing program failed the thread despite `check = False` | | Accepted; exit codes 126 and 127 |

### A damaged Raft log

The first attempt verified the file read-only, then opened it for writing under `recover`. Its test of 200 damaged files crashed:
bbolt walks the pages on a goroutine of its own, which goes on after the recovered panic. The controller now writes
what it has verified to a new file at each start.

### Storms after a broadcast

The sender's node wakes its own receivers at once, while the other messages wait for the event log's commit. The first hit then
closed that node's gate after 2 ms, with most messages unreleased: a typical split was 16 and 184.

| Window | Storms in one epoch (12 nodes on 2 cores) |
|---|---|
| 2 ms | 0 of 20 |
| Up to 50 ms after the hit of a thread that a peer has just woken | 30 of 30; 20 of 20 with 24 nodes |

A node leaves the longer window as soon as no thread with the same entry function waits for a peer and it has nothing to release. Storms
after a sleep keep the 2 ms. The cost falls on a breakpoint right after `receive_message` or a join, when sibling threads wait for a message that
does not come: that stop takes up to 50 ms longer. A longer window for all stops, and a second round in the epoch protocol,
were not built: the first slows every stop, and the second changes a model-checked protocol.

## Second audit: forwarding, replica groups and the early `stopped`

Written from the documents alone, and run with all members on six cores of one shared host. Seeds 1 to 3 of the traffic ran
before `8e91d83`, and seeds 4 and 5 after it. `test/promises/README.md` has the commands.

| Campaign | Faults | Checked | Violations |
|---|---|---|---|
| Traffic, 16 to 24 live nodes, seeds 1 to 5 | 189: 27 each of restart, wipe, replacement, short pause, pause until fenced, new node, coordinator kill | 1,175,228 messages; 385 stops; 1,614,017 links in cuts | 0 |
| Artifacts, with and without zones, seeds 2 to 4 | 120: 20 each of destroyed node, wipe, old disk, corrupt disk, growth then crash, drains then wipe | 11,105 synced and as many flushed; 2,400 downloads; longest repair 9.2 s | 0 |
| One artifact read by 20 threads | 8 kills and 8 pauses of a serving node | 16 builds | 0 |
| Deadline storms while forwarders fail | 30 | 240 storms in 240 epochs | 0 |
| `logs` right after a failover | 42 failovers, two thirds with a silent or lost node | No line missing; exit code 3 never occurred | 0 |
| `fleet`, 400 threads on 24 nodes | 7 node kills, 5 coordinator kills | 77 stops | 0 |

### Findings

| Finding | Measurement |
|---|---|
| Storms released by messages split in a pool that mixes congested and ordinary nodes | 30 storms took 41 to 58 epochs in 8 of 10 fresh pools, and 30 in the other two. Whole nodes are late. With all nodes congested, or none, 120 storms took 122. The guess is that aggregation (72 ms) exceeds the window (50 ms) on some paths only. Fixed by `094a098`: 360 storms in 12 pools then took 360 epochs. |
| Requests are refused if the coordinator dies right after `stopped` | 26 of 26 failovers. In 21 the reason was "the build is running", although nothing ran. A second `stopped` for the same hit follows; no answer was wrong. |
| `continue` overtakes an earlier `allstop/snapshot`, which then fails | 7 of 7 runs, without a fault |
| `allstop/snapshot` fails if a node's death replaces the revision during the request | It failed one run of the traffic test. That test now repeats a refused snapshot once, except under `-open-findings`; this happened once in the next 56 faults. |

After `094a098`, another 56 faults under traffic (367,082 messages, 112 stops) and 192 storms under 24 faults of forwarders showed nothing else.

Three observations are not known to be violations:

- The first artifact workload read lost flushed artifacts one after another, and did not end within 3 minutes. Two nodes were dead and not
  removed, so each search took the documented 10 s. With one reader for each artifact, 65 of 513 reads took over 9 s, and the build ended.
- One run of five storms took 18 s instead of 3 s, at a load average of 2,700. It did not recur.
- `TestAutomaticResume` once found both resumes attributed to the killed coordinator, and then passed 42 times. Either slow calls of `ps`
  delayed the kill beyond the resume, or a record was repeated. The test now calls `ps` earlier, and fails differently for a late kill.
  With two copies of the package on six cores, `TestLateConfirmation` also failed once, because `pause` and `inspect` together took over 4 s.
  The tests with 3,000 threads now run before the parallel ones.

### Review of earlier changes to the checks

| Change | Verdict |
|---|---|
| `7766ff5` replaced the relative sleep in `TestStorms` with a deadline | The reason is right: one thread in 200 is sometimes late. Dropping the case was not needed: 100 such storms took 102 epochs, and 104 with congestion. Restored. |
| `369e0e0` lets a late worker of `probe` skip its storm | Justified, since that hit is not simultaneous, but storms shrank unnoticed: 353 of 5,000 hits in an overloaded run. `SkippedHits` now counts them. |
| `479daa5` allows a failed thread without frames | Justified: one with unknown labels never starts. `Failure` still requires the frames of one that ran. |
| `TestStorms` has allowed 7 epochs for 5 storms since its first commit | Weaker than the promise, and kept for stalls of the host. A campaign allows 5%. |
| All changes to `test/faults/checker` | They add rules, follow the workload with exact counts, or rename. None is less strict. |

One failure is unexplained. In one run of the traffic test, a node that was paused for 6 s did not become healthy within 3 minutes, and logged
no warning. The test's parent shell exited during that pause, which may be the cause. The campaigns' 35 other such pauses passed.

## The campaigns on the final code, and 300 machines

The campaigns were repeated on 7b73577. All passed but `TestArtifactsUnderFaults` with zones (`-seed 2 -cycles 5`), in which **a drain did not end** within 3 minutes. The node's disk had been
corrupted earlier. The scrubber covers only synced artifacts, so it still listed hundreds of damaged flushed ones, and asked other nodes to copy them. Each such request is a search of up to 10 s
while two nodes are dead, so the batch timed out and was repeated for ever. That is from reading the code; the run's logs do not prove it. A draining node now verifies its produced
copies first, and skips those that it has lost (`TestDrainingSkipsLostFlushedArtifacts`).

`test/promises/fleet --duration 100s --hold 12s` ran on 7b73577 on 298 one-core machines; two of the 300 had been killed in the run before. During three held stops a node lost power, the coordinator lost power and
later returned, and a machine was destroyed. It passed: 2 builds, 50 storms in 50 stops, 9,955 hits (45 late workers skipped their storm), 195 inspections, 21,948 links and 8,049 pending messages
checked, 164 downloads. Hit to `stopped` was 42 ms at p50 and 65 at most.

## Third audit: the interface and the manual

The rows that `test/promises/README.md` lists as not checked were run by script against local clusters, before any product code was read.

| Finding | Change |
|---|---|
| A second `ignore 1 2` in `allstop debug` skipped nothing; editing or enabling the breakpoint skipped again | The coordinator restarts a pass count exactly when the definition changes. `ignore` now removes the old count first, and a spent count is not sent again. |
| After 50 collected failures, the page of `--report-on-failure` presented the 50th as if it had ended the build | The page and stderr say so. |
| That page showed a collected failure whose message was equal to the fatal one's, or a prefix of it (found in the code) | It is selected by thread id. |
| An ignore file in UTF-16, as PowerShell writes it, was silently without effect, so its files were uploaded | Decoded like the client configuration. A bare CR is no line end, as in Git. |
| `debug --attach` of an ended build, and `cluster up` with conflicting counts, exited with 3 | Exit code 2 |
| `help UNKNOWN`, `controllers remove UNKNOWN`, `--max-nodes 0` and `debug --attach --param` succeeded | Usage errors |
| A debugger script with a byte order mark lost its first command; a prompt followed Ctrl-D | Fixed |
| A function in a result is `<function #1>`; a controller's gauges lag by up to 1 s | Documented |
| `docs/cli.md` had backticks for apostrophes and lacked two defaults; the artifact metrics were listed twice | Fixed |
| `{1: 2, "1": 3}` in a result gives a JSON object with a duplicate key | Fixed by `e059f5c` |
| The filter `state=stoped` and `messages` of an unknown thread report nothing instead of an error; `inspect timing EXTRA` succeeds | Fixed by `e373616` |
| One undefined name in a logpoint replaces the whole line by an error without a location | None |

## Review of the changes after `1304b6e`

A model that wrote none of these changes reviewed them. No test became weaker, and `test/faults` changed only by renames.

| Change to a test | Verdict |
|---|---|
| `462e692`, `TestRestartFrame`; `00461ba`, `TestAutomaticResume` | Same limits and assertions. Each removes an assumption about speed that no document makes. |
| `0377e42`, `TestSessionSurvivesCoordinatorFailover` | Justified: an unsaved stop is renumbered. The test now forces the save, but `TestStopSurvivesFailover` fails without the automatic one. |
| `d729567`, the snapshot requests of the traffic test; `c8f4d85`, `TestPauseOfNewBuildWaitsForMain` | Stricter |
| `03aab26`, `TestFailurePageIsThatOfTheRootCause` | Keeps its cases, and adds a collected failure whose thread id is a suffix of the root cause's. |
| `cbf7a91`, `TestDamagedFileYieldsNoWrongEntry` | Writes the same file through the new functions. |

The product's changes were read for a lost entry, two leaders, a stale read, a hang and a false `stopped`. None was found, apart from the wait in `c8f4d85`.

| Change | Verdict |
|---|---|
| `cbf7a91`, Raft writes in the background | The library uses `MsgStorageAppendResp` only to release entries and snapshots for applying; commits count acknowledgements, which wait. A leader can be elected before its own term is synced, but the fence voids that term after a crash. `TestCrashesWithStalledDisksLoseNoAcknowledgedCommand` passed 20 runs of 3 seeds under `-race`. With the responses sent at once, 9 of 9 seeds lost a command, each when all members crashed. A follower with a stalled disk stopped at command 128. |
| `5b9239d`, freeze of each command | The unconfirmed set only shrinks during a stop, and a command without a thread withholds the report. |
| `56c27d4`, longer drain | No report precedes the closed gate. The longest window and drain together reach the report's 170 ms, so such a stop can be incomplete. It added no test. |
| `c8f4d85`, no stop before `main` | `pause` and `resume` of a build that cannot be placed wait as long as the build does. |
| `17af00b`, sleep from the last reading | A yield forgets the reading: `sleep_ms(3000)` after a sort of 740 ms ended 3,617 to 3,901 ms after it. Its test guards against early wakes, not against the late one that it fixes. |
| `70b658f`, first stop | The response still precedes `stopped`. |
| `c58b986`, record before the automatic resume | The save waits through elections and fails only at shutdown, so no stop stays for ever. |
| `5124588`, requests across revisions | A repetition is confined to its stop. |
| `f578602`, memory of listings | Every path releases its reservation, and a page has at least one message. |

## 300 machines again (daebde2)

Target 1 is in [Performance](../docs/performance.md). The fleet of 7b73577 gave 30 / 69 ms, and 56 / 160 ms with every snapshot fetched. This one gave 28 / 55 and 41 / 81,
beside a barrier that was no faster. The machines differed and the commits did not alternate, so I claim no gain.

On an otherwise idle 32-core host, alternating, the p99 was 39, 33 and 30 ms at 1304b6e and 32, 30 and 28 ms at daebde2, so the audit's fixes cost nothing measurable.
On another host, which was 2.5 times slower than usual that hour, it was 90 and 91 ms at 1304b6e, and 145 ms in one run of 357b8b3 between them.

`test/promises/fleet --duration 100s --hold 14s` passed on the same 300 machines: 2 builds, 50 storms in 50 stops, 9,945 hits (55 late workers skipped their storm), 222 inspections,
21,948 links and 8,131 pending messages checked, 164 downloads. A machine was destroyed during a held stop, and the coordinator was killed during another. A power
loss of the coordinator, meant for a held stop, came a few seconds after it. Hit to `stopped` was 36 ms at p50 and 205 at most.

On the same commit the campaigns of `test/promises/README.md`, except `TestFleetProgram`, passed, with 600 storms in 600 epochs. `test/faults --seed 3 --faults 500` had 3,068 stops and no violation. It had also had none on the commits with the false complete stops that
[test-reliability.md](test-reliability.md) and [epoch-protocol.md](epoch-protocol.md) describe. Those need a slow member together with a failover or an idle node, and slow machines and reading found them.
