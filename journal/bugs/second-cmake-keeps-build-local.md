# second-cmake-keeps-build-local: a second `cmake` keeps the build off the pool
Ids: second-cmake-keeps-build-local. Tier 3. Status: fixed

**Found by** a tester of the decision by real path.

**Symptom.** `cmake_pch.h.c` was withheld, and tainted all that read it.

**Cause.** The first configuration ended before CMake's generate step, and the second left the file unchanged.

**Fix.** CMake's own files are known by their names, and are cleared if its inputs are.

**Test.** `TestNoLaterChangeClearsWhatMakeHasBuilt` (internal/client/exclusion).

**Cost.** An unchanged output of `file(GENERATE)`, or a header of a configuration that is neither the first nor the last, is still withheld if no invocation of Allstop has followed it.
