# suites-4: a test failed only because it ran on a node

Ids: suites-4, suites-20, reports/stack_limit, reports/shared_temporary_directory, reports/server_started_by_dependency, reports/fixture_pattern_outcome, clients-5. Tier 2. Status: fixed

**Found by** an independent model that tested the test runner, an independent model that wrote inputs after public bug reports, and one that tested the clients.

**Symptom** `gzip` refused its input, `tar` saw its directory change, a rename gave `EXDEV`, the stack was too small, and the files in `TMPDIR` or the server of an earlier test were gone.

**Cause** Each is a difference between a node and the client, and a test's failure on a node is final.

**Fix** A test gets copies of its data files, all entries of a directory that it walks, and the user's stack limit. It runs on the client if it renames across a node's file systems, leaves a process or a temporary file for its dependents, or follows such a test, and while the user limits memory, CPU time or file size. The outcome, not the exit code, decides whether a test with a fixture has failed.

**Test** `TestInputsHaveOneLinkAndTheirDirectoriesStayUnchanged`, `TestFileOperationsThatANodeLacksWork`, `TestTestsSeeWhatEarlierOnesHaveLeft` and `TestTestsOnNodesGetTheUsersLimitsAndSanitizerOptions` in `test/suites`.

**Cost** A copy of each data file for each test, and the transfer of whole directories for `find` or `tar`.

**Second fix** Executable and system files are copied too (`TestExecutableInputHasOneLink`). Each test pays for a copy of its programs and libraries, which has not been measured.

**Third fix** A test gets the user's soft limit on open files, and the lower of the user's and the node's hard limits (`TestTestsOnNodesGetTheUsersOpenFileLimit`). A lower hard limit costs a new supervisor for each test; not measured. A test runs on the client if its soft limit exceeds the hard limit of the node.
