# clients-10: `info/exclude` was ignored in a worktree that Git did not open

Ids: clients-10. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** In another user's worktree, or without Git, files in the repository's `info/exclude` were uploaded.

**Cause** The file was looked for below `.git`, which is a file in a worktree or submodule.

**Fix** `findExcludeFile` follows `gitdir:` and `commondir`. If they lead nowhere, the submission fails.

**Test** `TestExcludeFileAppliesToAWorktreeWithoutGit` in `internal/store/workspace`.

**Cost** None.
