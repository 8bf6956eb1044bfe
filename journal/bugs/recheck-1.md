# recheck-1: under `--label`, a test that uses a socket fails because of a variable that it only mentions

Ids: recheck-1. Tier 2. Status: fixed; impossible for masked variables

**Found by** an independent model that tested the fixes of test suites. It is a regression of f79b5aa2.

**Symptom.** With `GIT_EDITOR` set, a test that binds a socket and runs `git --version` passes on its node, but `allstop test --label os=linux` reports it as failed, and names the variable.

**Cause.** A run that mentions a withheld variable cannot be trusted, and one that has used the network is not repeated, since that would repeat its requests.

**Fix.** None. `--env` sends the variable. The earlier fix stays, because without it a test that does depend on the variable passes although it should fail.

**Why no complete fix exists.** The file that mentions the variable may be opened after the first request. The client then has four choices: accept the run, which is the wrong pass of [review-1](review-1.md); repeat it, which repeats its requests; have sent the variable, which may be a secret; or report that it has no verdict, as it does.
An independent model read this argument, and found that it holds for a complete fix. The choice among the four is a policy, however: a test that fails after using the network is repeated, with its requests. There both runs are reported, whereas here a run that had passed would be discarded.
Telling a mention from a use is the undecidable question of review-1.

**Test.** `TestLabelledTestWithASocketPassesBesideAnUnusedVariable` is expected to fail.

**End** Fixed, and impossible for masked variables: see [tests on nodes](../tests-on-nodes.md).
