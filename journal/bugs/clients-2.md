# clients-2: ignored files were uploaded if their directory had replaced a tracked link

Ids: clients-2. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** Git tracked the link `data` and ignored `data/`. A real directory in its place was uploaded.

**Cause** Any listed entry without children was taken for a submodule, in which the outer rules end.

**Fix** The walk asks the index for the entry's mode. Unless that is a commit, Git has listed nothing there.
Three related leaks were closed with it: a directory that `.allstopignore` restores keeps the global excludes, an `.allstopignore` above the workspace applies within it, and an untracked bare repository is left out.

**Test** `leaks_test.go` in `internal/store/workspace`, beginning with `TestDirectoryInPlaceOfATrackedFileStaysIgnored`.

**Cost** One more call of Git for each checkout, and one for each submodule; not measured.

A workspace whose own directory an outer `.allstopignore` excludes is still uploaded: the user has named it, as with `allstop run examples/a/build.star`.
