# clients-1: A removed directory's old files reappear for later remote edges

Ids: clients-1. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom.** If one remote edge removes a directory and another creates it again while the first one's outputs are not downloaded yet, later remote edges still see the directory's old files.

**Trigger.** Three remote edges in a chain (`.allstopremote`): `rm -rf stage`; `mkdir stage` and write a file; list or pack `stage`. The first edge's changes are still pending, because it has a large output or because of `--targets-only`.

**Cause.** The removal is one pending fact for the directory alone (`userfiles/server.go AddPendingOutputs`). The later `mkdir` replaces that fact with a pending directory, and `paths.go readFact` and `directories.go readNamesLocked` then read its children from the disk, where the old ones still are. Verification uses the same view.

**Fix.** A pending removal hides all that the disk and earlier pending outputs have below its path, until it is installed or discarded (`userfiles/pending_directories.go`). A discarded one restores those outputs, which has no test.

**Test.** `TestDirectoryThatPendingJobsRemoveAndRecreateHasNoOldFiles` in `test/userfiles`, and `TestRecreatedDirectoryHasNoOldFiles` in `test/ninjaparity`.

**Cost.** Each observation reads a flag of each ancestor; not measured.
