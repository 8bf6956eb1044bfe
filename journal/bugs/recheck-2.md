# recheck-2: a CTest name that is not UTF-8 prevents tests that are not selected with it

Ids: recheck-2. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of b832a8ec.

**Symptom.** In a project with the tests `good` and `caf\xe9`, `allstop test -R good` exits with 2 and runs nothing.

**Cause.** The check read the records of all definitions, whatever the selection.

**Fix.** The refusal needs a listed name that no definition has. A selected test of such a name is still refused, with its name: ctest corrupts it in the listing, so dependencies on it and its delegation to ctest could not be matched.

**Test.** `TestNameThatIsNotUTF8AffectsOnlyItsSelection` fails without the fix.

**Cost.** None.
