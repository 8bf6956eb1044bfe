# final-5: the second build empties a correct output, for a directory outside the build directory

Ids: final-5. Tier 1. Status: partly fixed (open if no edge has created the entries and only a script removes them)

**Found by** an independent model that tested the fixes of final-1 and pool-10.

**Symptom.** If a local edge empties a directory outside the build directory that a `--remote` edge has listed, the next build runs that edge alone, and succeeds with a wrong output.

**Cause.** As in [final-1](final-1.md), the unobserved removal counts as the user's. d0559017 has the bug too.

**Fix.** A run records which of its paths and listed entries appeared during its own command or that of a prerequisite (`ninjabuild/temporary_paths.go`). Each scan and the end of each plan review the changed paths of all edges (`changed_paths.go`):

- A removal that a node has reported, or that a later command spells out, leaves the edge up to date.
- After any other removal of a temporary path, its creators run again and then the edge. That is right whether the user, a script, a killed build or a failed command of Ninja has removed it. A removal that recurs is accepted.
- An overwritten temporary file is treated likewise, if the write lies within a later command. Its content must recur.
- The creators of such paths also run before an edge that is out of date for any other reason that Ninja lacks, unless the user has edited a file of theirs that the edge has used.

**Test.** `TestLaterEdgeEmptiesAListedDirectoryOfTheSources` and `temporary_paths_test.go` in `test/ninjaparity`. `TestScriptRemovesAPathThatNoEdgeHasCreated` is expected to fail.

**Cost.** One further build if a script removes the files. A creator runs where Ninja would not run it, and so does a prerequisite that merely ran while the user created a file that is later removed. The state has the names in each listing, and each listed entry costs an `lstat`; not measured.

**Wrong guesses.** The first version required a logged command for every removal, but Ninja logs none that fails. Running all local prerequisites again was rejected: it would repeat downloads and patches that have nothing to do with the path.

**Why the rest has no fix.** Let the user create `queue/input`, and let a later edge run `sh clean.sh`. In one history the script removes the file, and the edge must not run. In the other the user removes it while the script runs, and the edge must run. The logs and the status of all files are equal, and what a script does cannot be decided from its text. No edge can recreate the file, so no repetition separates the two. Only the observation of local commands could, which [K5](K5.md) rules out. Allstop assumes the user, so the output agrees with the files on disk.
