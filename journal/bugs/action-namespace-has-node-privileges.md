# action-namespace-has-node-privileges: an action that creates a namespace gives another output

Ids: action-namespace-has-node-privileges. Tier 1. Status: fixed

**Found by** the namespace probes of `TestGeneratedActionsEqualThoseOfLocalBazel`.

**Symptom** `unshare --map-root-user` failed with `EPERM` on a node, and worked under local Bazel. A script that went on wrote another output, which the pool cached.

**Cause** A command has fewer capabilities on a node, and may already be in a user namespace. Only the filter for tests reported calls that create a namespace.

**Fix** The filter for actions and `--remote` programs reports them too, and `setns`, so such a command runs on the client. An action with a platform property cannot, and its result is not cached.

**Test** `TestEdgeOrActionThatCreatesANamespaceRunsOnTheClient` (test/userfiles), also for a node of another account and one that traces its calls. The test that found it.

**Cost** Each `clone3` of such a command is intercepted, since its flags are in memory. That cost was not measured. No generated action without a namespace has moved to the client.
