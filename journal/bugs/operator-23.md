# operator-23: a queue of large programs outgrew the Raft snapshot
Ids: operator-23. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** About 135 queued programs of 16 MB made every start of the controller exit with "value too large".

**Cause.** The number of unended builds was bounded, but not their size, and a snapshot is one value of at most 2 GiB.

**Fix.** A submission is refused if the programs of all unended builds would exceed 256 MiB. One of up to 128 KiB always passes, which adds at most 141 MiB with the default limits.
The command carries the limit, so that the logs of earlier releases replay unchanged.
For such a log, and for many retained builds, a snapshot is now stored in parts of 256 MiB under one checksum, and is sent whatever its size.

**Test.** `TestProgramsOfUnendedBuildsAreBounded` (poolstate), `TestSnapshotIsStoredInParts` (consensus). A snapshot of 2.3 GiB was stored and loaded once by hand; none of that size was sent.

**Cost.** A new limit: 16 programs of the largest size at once.
