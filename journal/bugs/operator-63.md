# operator-63: four commands give a replaced file the owner and mode of a new one

Ids: operator-63. Tier 3. Status: fixed (the mode; the owner is intended)

**Found by** an independent model that tested the operator's tools.

**Symptom.** Run by root on another account's file, `credentials renew`, `artifact get`, `dump` and `profile` leave a file of root. `artifact get` gives it the mode of the artifact under the umask, also if the old one had 0600.

**Cause.** They replace the file atomically by a rename, as `install` and a linker do.

**Fix.** `artifact get` gives the group and others no access if they could not read the old file. The owner stays the writer, and an independent model checked the reasons. [The manual](../../docs/operations.md#renew-credentials) has the operator install renewed credentials with the old owner. A dump or profile is private to its writer: with the old owner, whoever created that path first could read it.
That check rejected the first argument for the wider mode, that it is part of the artifact.

**Test.** `TestDownloadDoesNotWidenTheModeOfAReplacedFile` (internal/store/artifact).

**Cost.** None.
