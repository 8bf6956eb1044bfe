# bazel-external-repository-leaks: `allstop bazel` sends an excluded file of an external repository

Ids: bazel-external-repository-leaks. Tier 1. Status: fixed, except for local copies and the targets of excluded links

**Found by** a tester of 69b156c4.

**Symptom** The file that the `.allstopignore` of a `local_repository` excluded was stored on nodes, without a notice.

**Cause** Only the workspace and its links were searched for rules, before the build. Bazel links external repositories into its output base, and only when it needs them.

**Fix** Each input of an action is looked up in the output base, and the rules are applied to every path that its links lead through. An excluded input fails the action before anything of it is sent.
Refusing any repository with a rule, as for the workspace, was rejected: that needs a walk of all that a repository links to, which can be `/usr`, and the output base keeps repositories that the workspace no longer has.

The output base comes from the command line of Bazel's server. The first version ran `bazel info`, which inherits the `build` lines of a `.bazelrc`; a tester showed that target patterns and remote options there made it fail good builds.

**Open** A copy has no link to its source, if a local action or a repository rule has made it. That is part of [unobserved-copies-and-links](unobserved-copies-and-links.md).
An input that only an excluded link points to is sent too, since only a walk of the repository finds that link. That was not tried.

**Test** `TestExcludedInputsOfBazelAreFoundThroughLinks`, and a step of `TestBazel`. `TestTargetOfAnExcludedLinkInAnExternalRepositoryIsFound` is an expected failure.

**Cost** One pass over `/proc` for each build, and a few lookups for each distinct input.
