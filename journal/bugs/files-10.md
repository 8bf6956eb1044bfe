# files-10: A target that recreates an equal link makes every second build recompile

Ids: files-10. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds and test suites.

**Symptom.** A custom target recreates a link on the include path with the same target. Builds 3, 5, 7 and so on say "out/include changed" and compile again.

**Cause.** The version of a link had its modification time, and not its target.

**Fix.** The version also has a hash of the target, and matches any link with that target (`ninjabuild/versions.go`).

**Test.** `TestRecreatedLinkWithTheSameTargetIsUnchanged` in `test/ninjaparity`.

**Cost.** A `readlink` and an `lstat` for each link that a job has used; not measured. A change of only a link's own time runs no edge, as under Ninja.
