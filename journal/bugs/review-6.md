# review-6: a repository that Git cannot open changed the upload silently

Ids: review-6. Tier 1. Status: fixed

**Found by** an independent model that reviewed the code.

**Symptom** With an empty `.git/HEAD`, or in a worktree whose main checkout had moved, files in `.git/info/exclude` were uploaded without a notice.

**Cause** "Not a git repository" was taken for "no checkout". Inside another checkout, Git skips the damaged one and answers for the outer one.

**Fix** The scan fails if a `.git` holds anything of a repository and Git cannot open it. `GIT_CEILING_DIRECTORIES` keeps Git from an outer one, and an untracked directory with a `.git` is always asked itself. An empty `.git` gives a notice, and the ignore files apply.

**Test** `TestRepositoryThatGitCannotOpenFailsTheScan` in `internal/store/workspace`.

**Cost** A copied submodule with a dangling `.git` file fails the submission until that file is removed.
