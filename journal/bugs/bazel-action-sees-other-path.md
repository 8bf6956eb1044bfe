# bazel-action-sees-other-path: an action has another `PATH`

Ids: bazel-action-sees-other-path. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom** An output that held a compressed `PATH` began with `/allstop/search`. Actions also had an undeclared `HOME` and `TMPDIR`.

**Cause** An action was treated as a compiler, whose searches a marker in `PATH` shows.

**Fix** An action gets only its declared variables and [`TMPDIR`](bazel-action-lacks-tmpdir.md), and its cache entry depends on the whole of `PATH`. See [actions-as-programs.md](../actions-as-programs.md).

**Test** `TestActionBehavesAsUnderBazel` in `test/bazel`, on a node, with a property and on the client. `TestGeneratedActionsEqualThoseOfLocalBazel`.

**Cost** Temporary files in `/tmp` are lookups on the client.
