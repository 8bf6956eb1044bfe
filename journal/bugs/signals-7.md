# signals-7: with a pool, a local Meson test's processes in other groups were killed without SIGTERM

Ids: signals-7. Tier 1. Status: fixed

**Found by** an independent model that tested interrupts and timeouts.

**Symptom** A test ran `timeout 60 sh inner.sh >log 2>&1 & wait`, and the script moved a file of the user aside until its exit or a signal. After Ctrl-C or the test's timeout, the file kept its temporary content.

**Cause** SIGTERM went to the first process group, and SIGKILL to all descendants. The fix of [signals-4](signals-4.md) had extended that to interrupts, because the supervisor recognized a timeout by its signal.

**Fix** The request says whether it is for a timeout. At a timeout each process group gets SIGTERM. After an interrupt, processes that outlive the first one and do not have its output open keep running, as under `meson test`.

**Test** `TestInterruptedMesonTestKeepsOtherProcessGroups` and `TestTimedOutLocalMesonTestSignalsOtherProcessGroups` in `test/suites`.

**Cost** Signalling all groups at once causes [signals-12](signals-12.md) and [signals-13](signals-13.md). The limit of 5 s is [clients-57](clients-57.md).
