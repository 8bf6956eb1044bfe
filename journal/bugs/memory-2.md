# memory-2: a stalled removal of an ended build's files suspended the other builds of its node (regression from the fix of memory-1)

Ids: memory-2. Tier 2. Status: fixed

**Found by** a model that read the fix of [memory-1](memory-1.md).

**Symptom.** A build with 90 MB of globals ended on a node with a heap limit of 144 MiB, and another then allocated 90 MB. With a delay of 20 s patched into the removal of files,
a thread of a third build stood still for 15 s.

**Cause.** A closing build stayed reachable, with its program and whatever its lists referred to, until its files were gone. The heap scan keeps all threads suspended for that time.

**Fix.** The node keeps only the executor of a closing build, which refers to the build through a weak pointer (`node/closing.go`). The scan waits only for closing builds that have not been collected.
With the same delay, that thread had no pause of 1 s or more, and the second build took 1.6 s instead of 17 s.

**Wrong guess.** That a build which fails with 400 waiting commands would show it. No pause was seen.

**Test.** `TestEndedBuildLeavesTheHeapWhileTheRemovalOfItsFilesStalls` (internal/node) failed before the fix.

**Cost.** From reading: a thread that is itself blocked in a system call on the disk keeps its build in memory. If the heap is then over its limit, the other builds wait for that call.
