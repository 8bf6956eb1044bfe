# recheck-1: under `--label`, a test that uses a socket fails because of a variable that it only mentions

Ids: recheck-1. Tier 2. Status: open

**Found by** an independent model that tested the fixes of test suites. It is a regression of f79b5aa2.

**Symptom.** With `GIT_EDITOR` set, a test that binds a socket and runs `git --version` passes on its node, but `allstop test --label os=linux` reports it as failed, and names the variable.

**Cause.** A run that mentions a withheld variable cannot be trusted, and one that has used the network is not repeated, since that would repeat its requests.

**Fix.** None. `--env` sends the variable. The earlier fix stays, because without it a test that does depend on the variable passes although it should fail.

**Test.** `TestLabelledTestWithASocketPassesBesideAnUnusedVariable` is expected to fail.
