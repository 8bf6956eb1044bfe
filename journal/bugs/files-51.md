# files-51: an excluded file named 0 withholds a public precompiled header of Clang
Ids: files-51. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** With excluded files named `0` to `9`, a compilation that uses a precompiled header of system headers runs on the client. b6c9d710 uses the pool.

**Cause.** The fix of files-43 also takes base names from binary fields that look like paths.

**Fix.** None was attempted.

**Test.** The expected failure `TestBinaryFieldWithTheBaseNameOfAnExcludedFileDoesNotWithholdAClangHeader` (internal/client/userfiles).

**Cost.** None.

**End.** Fixed by [the rules of exclusion](../exclusion.md); that entry names the test.
