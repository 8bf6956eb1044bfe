# drain-moves-thread-to-full-disk: a drain moved a thread to a full disk

Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** Two nodes had a label, and one a full disk. Draining the other returned, and the build failed two minutes later.

**Cause.** A drain accepted any successor.

**Fix.** While the owner works and stays, it waits for a successor that can run commands, and gives up one that stops being able to. After `SIGTERM` any successor will do.

**Test.** `TestDrainMovesNoThreadToAFullDisk` (internal/control/coordinator).

**Cost.** None measured.
