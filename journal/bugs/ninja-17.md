# ninja-17: the directory's lock is ignored beside a container

Ids: ninja-17. Tier 1. Status: fixed

**Found by** an independent model that tested Ninja builds.

**Symptom** A second build did not wait for one that was process 1 of a PID namespace, and both wrote one output.

**Cause** A descendant of the holder does not wait. The lock file had only the holder's id, and 1 is an ancestor of every process.

**Fix** `.allstop/holder` has the id and the start time, as `/proc` shows them. The content of the lock file is documented, and stays. The staging directory of downloads had the same mistake, so that two clients with one id shared it. It now has a random name and a lock.

**Test** `TestBuildWaitsForProcess1OfAContainer` in `test/ninjaparity`, and `TestClientsWithOneProcessIDKeepTheirDownloads` in `internal/build/outputdownload`.

**Cost** None.
