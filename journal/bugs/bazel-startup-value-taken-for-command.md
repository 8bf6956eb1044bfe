# bazel-startup-value-taken-for-command: an option's value is taken for Bazel's command

Ids: bazel-startup-value-taken-for-command. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom** `allstop bazel --output_base build build //...` failed with exit code 2.

**Cause** The first word that was named like a command counted as the command.

**Fix** The word after a startup option with a value is skipped. A new option of that kind must be added to `unaryStartupOptions`.

**Test** `TestBuildSucceedsIfBazelsRetryOfATestPasses`.

**Cost** None.
