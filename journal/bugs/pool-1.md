# pool-1: the undo of --output-directory reverts another command's output

Ids: pool-1. Tier 1. Status: fixed

**Found by** an independent model that tested the fix of programs-10

**Symptom** Two commands write one path at once. One fails, and puts back the file from before both.

**Cause** The first fix of programs-10 took any replacement for a conflict between its own outputs, and its undo renamed whatever was at the destination.

**Fix** Conflicts are found from real paths before any replacement. An undo step applies only while the destination is still the installed file, and a directory that another process has just created is accepted.

**Test** `TestConcurrentInstallationsSucceedAndKeepEveryPath` in `internal/client`.

**Cost** None.
