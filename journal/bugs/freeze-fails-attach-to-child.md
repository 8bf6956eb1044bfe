# A stop under the signal freezer can fail strace on the client

Ids: freeze-fails-attach-to-child. Tier 2. Status: fixed

**Found by** the project's own tests. `TestInPlaceFreezesDoNotDisturbTracers` failed a full run with `PTRACE_SEIZE: Operation not permitted`. [K8](K8.md) had listed that symptom as probably its own race.

**Symptom** Under frequent freezes on saturated cores, 30 of 4,800 runs of `strace` failed.

**Cause** `strace` forks a child that stops itself, waits for that stop, and attaches. The client releases such a program, but a freeze seized its child, and the attach failed while that lasted:

1. The child stayed traced after the thaw, because the command had a watch.
2. An interruption does not end a call of `ptrace`, so the parent could be inside it when the child was seized.
3. The thaw let the parent run before it had detached the child.

**Fix** A thread that a freeze has seized leaves its stop as if there were no watch. On the client, a process without children is seized only once its parent has stopped or is in uninterruptible sleep, and one that has stopped itself is detached first.
A node needs neither order, because its filter reports each attach.

| Design | Failed attaches |
|---|---|
| Detach a child that is in a group stop when it is seized | 6 of 1,800 with `strace`. The detach makes it runnable, so the next poll seizes it again. |
| Only 3, for commands without a watch | 10 of 1,800. The test's command had a watch, so this changed nothing, and the guess that 3 was the whole cause went untested. |
| That, with a program that attaches 4,000 times | 125 of 24,000 |
| 2 as well | 15 of 24,000 |
| All three | 0 of 48,000 |

The share of 1 and of 3 in the last step was not measured.

That version made every process wait for its parent. A tester found two regressions: 8 of 9 pauses of a chain of 60 processes were unconfirmed, and a parent in uninterruptible sleep kept its children running.
Only leaves now wait, and not for such a parent. The tester's scripts pass, and 0 of 64,000 attaches failed.

**Test** `TestFreezesFailNoAttachToAStoppedChild` failed 9 of 10 runs without the fix, as five copies on four cores, and none of 40 with it. `TestOnlyALeafBelowARunningParentIsSeizedLater` covers the regressions.

**Cost** An untraced process tree on the client freezes in two rounds instead of one. That was not timed by itself. Traced commands, the default with a pool, freeze as before.
