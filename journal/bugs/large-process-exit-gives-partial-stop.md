# large-process-exit-gives-partial-stop: a stop waits for the exit of a large process
Ids: large-process-exit-gives-partial-stop. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A stop is partial while the kernel frees the memory of a process with 6 GiB.

**Cause.** Both freezers waited for a thread that is exiting, which can be neither frozen nor stopped.

**Fix.** Such a thread runs no user code, so it counts as stopped. If the kernel does not confirm a cgroup within three polls and a thread is exiting, the states of all others decide, in two equal passes. Linux 7 omits such a thread from `cgroup.threads`, which the first attempt had relied on.

**Test.** `TestFreezeDoesNotWaitForAnExitingProcess` (internal/exec/command).

**Cost.** One more read of `/proc` for each running thread in a poll of the signal freezer.
