# action-lacks-working-directory: an action with only external inputs fails under Bazel's sibling layout

Ids: action-lacks-working-directory. Tier 2. Status: open

**Found by** a tester of 86a4461c. 69b156c4 has it too.

**Symptom** With `--experimental_sibling_repository_layout`, such an action fails with `working_directory is "__main__", expected a directory of the input root`. The summary then says that the build has succeeded.

**Cause** Bazel does not add the working directory to the input root, and `parsePaths` requires it there.

**Fix** None has been tried.

**Test** `TestWorkingDirectoryNeedsNoInput` is an expected failure.
