# environment-name-keeps-tests-local: the name of a conda environment in `PATH` keeps all tests local
Ids: environment-name-keeps-tests-local. Tier 3. Status: fixed

**Found by** a tester of the decision by real path.

**Symptom.** With one relative entry in `PATH`, no test used the pool.

**Cause.** Only a list of absolute paths was exempt from the search for masked values.

**Fix.** In `PATH`, only a relative entry that contains the value counts.

**Test.** `TestNameOfAnEnvironmentInPathKeepsNoTestLocal` (internal/build/remotesuite).
