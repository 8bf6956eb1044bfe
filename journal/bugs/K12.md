# K12: `gdb` on a saved local failure used today's shared libraries

Ids: K12. Tier 1. Status: fixed

**Found by** the project's own notes on the test runner.

**Symptom** After a rebuild of a library, the saved core file showed other frames.

**Cause** Only the program was saved, and as a hard link, which changes when the file is overwritten.

**Fix** The client copies every mapped file, once for each build, to `failures/KEY/files`. A session gives GDB a sysroot of links, under the paths of the mappings and the names in the dynamic linker's list. A link points to the original while that is unchanged, so that GDB finds debug information and scripts beside it. The format goes from 1 to 2, and version 1 opens as before.

**Test** `TestSavedFailureKeepsItsLibraries` in `test/native`.

**Cost** A build with a local crash or timeout copies the mapped files of those processes at its end, and keeps them for a day.
