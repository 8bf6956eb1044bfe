# clients-22: a test did not see its fixture's temporary file

Ids: clients-22. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** A test that looked for the log of its fixture in `TMPDIR` found none on a node, and passed.

**Cause** Nothing observes the temporary files of a local run, and only a failure of its dependents was repeated.

**Fix** A test that follows a local one, directly or not, is ended on its node at its first use of `TMPDIR`, and runs on the client.

**Test** `TestDependentsSeeTheTemporaryFilesOfAFixture` in `test/suites`.

**Cost** Such a test runs on the client even if it uses only its own temporary files.
