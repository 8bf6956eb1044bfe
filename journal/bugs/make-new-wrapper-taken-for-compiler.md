# make-new-wrapper-taken-for-compiler: a new wrapper is taken for the compiler
Ids: make-new-wrapper-taken-for-compiler. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A wrapper that the build installed as `cc` ran on a node without its variables.

**Cause.** The classifier resolved each name once for the whole build. Tracing had hidden that under Make, but not under Ninja, nor for an assembler or linker.

**Fix.** Each command searches `PATH` again. What is known of a program is kept by its path and stamp, and what a driver may start by the times of the searched directories.

**Test.** `TestProgramThatTheBuildInstallsIsExamined` (internal/build/commandclassifier).

**Cost.** Up to two `stat` calls for each directory of `PATH` and each command.
