# final-3: a CMake build with a configured source was rebuilt needlessly

Ids: final-3. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A remote generator listed the build directory, where a later step created a file. The second build ran the generator and its dependents again.

**Cause.** `isOutOfSourceBuild`, of the fix of [files-8](files-8.md), took a configured source for an in-source build.

**Fix.** That of [final-1](final-1.md), which removes the function.

**Test.** That of final-1.
