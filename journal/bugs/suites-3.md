# suites-3: a test did not see what earlier ones had written

Ids: suites-3, reports/fixture_ready_file. Tier 2. Status: fixed

**Found by** an independent model that tested the test runner, and an independent model that wrote inputs after public bug reports.

**Symptom** A test waited for ever for a file that its dependency, or a fixture's server, had written.

**Cause** Nodes kept filters and facts until a verification, which follows the end of the command. A running command never sees a later write.

**Fix** Before a test with predecessors, the client examines again all that nodes may have cached. A test that follows one that has left a process runs on the client.

**Test** `TestTestsSeeWhatEarlierOnesHaveLeft` in `test/suites`.

**Cost** A `stat` of each cached path for each such test. A server that another daemon starts for a fixture is not noticed.
