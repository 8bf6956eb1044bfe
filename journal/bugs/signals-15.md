# signals-15: a Meson test that timed out on a node left a source directory with its temporary mode

Ids: signals-15. Tier 1. Status: fixed

**Found by** an independent model that tested interrupts and timeouts. It is a regression of e5733fec, and release d0559017 has it too.

**Symptom** A test ran `chmod 777 ../data`, and its SIGTERM handler restored 755. After a timeout on a node, the directory of the user had mode 777.

**Cause** `altersSourceFile`, the fix of [signals-1](signals-1.md), ignored every change of a directory that remained a directory.

**Fix** A change of its permissions counts too, so the changes of the test are discarded.

**Test** `TestMesonTimeoutOnANodeKeepsTheModeOfASourceDirectory` in `test/suites`.

**Cost** The log files of such a test are discarded too.
