# core-65: a failed export deletes a dangling link

Ids: core-65. Tier 3. Status: fixed

**Found by** an independent model, as a lead; the model that fixed it reproduced it on real processes

**Symptom** `allstop export BUILD THREAD -o LINK`, where `LINK` is a dangling symbolic link, fails and deletes the link.

**Cause** `downloadExport` took "does not exist" from `os.ReadDir` to mean that the path would be its own directory, and deferred the removal before `os.MkdirAll` had succeeded.

**Fix** It defers the removal only once it has created the directory. `writeOutputFile`, the other place where the CLI removes an output path, already resolves links.

**Test** `TestFailedExportKeepsADanglingLink` in `test/cli`.

**Cost** None.
