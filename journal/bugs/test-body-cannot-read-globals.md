# test-body-cannot-read-globals: a global needs its qualifier in a class whose base has no debug information

Ids: test-body-cannot-read-globals. Tier 3. Status: open by decision; the manual states it

**Found by** the tester of 78f4bc15.

**Symptom.** With GoogleTest compiled without `-g`, `call_count` in any `TEST` is an error, which says to write `::call_count`. e8326789 read the global.

**Cause.** That is the cost of [no fallback from an unknown scope](../native-names.md): `testing::Test` might have a member of that name.

**Attempt.** None. Evidence such as the global's address in the function's code makes the global likely, but not certain, and enumerators have none.

**Test.** `TestNameThatAnotherModuleMayDefineIsAnError` requires the error.
