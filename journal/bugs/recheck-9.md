# recheck-9: an unedited source with `= default` had no text under Clang

Ids: recheck-9. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of 71a4da9b.

**Symptom** After `clang++ -g main.cpp -o program`, the frames of a test had no source text.

**Cause** Clang puts the rows of a defaulted function on the last character of `default`, and a row inside a word counted as an edit.

**Fix** That position fits the line table.

**Test** `TestDefaultedFunctionFitsTheLineTableOfClang` in `internal/build/sourcecheck`.

**Cost** None.
