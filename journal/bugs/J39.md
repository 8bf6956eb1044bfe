# J39: one running build fills all disks, and other builds fail

Ids: J39, K26. Tier 2. Status: fixed for one build; several builds in a row can still fill the disks unless their owner has a quota

**Found by** the project's own journal ([command-limits.md](../command-limits.md)).

**Symptom.** A build synced artifacts until every node's disk was full. Another build then failed in its first `write_artifact`.

**Cause.** Only the files of commands had a limit for each build. Synced copies could take the disk's reserve too.

**Fix.** A node refuses new copies of a build that has more than `BuildDiskSize` or a quarter of the disk there, once less than three reserves and a quarter of that limit are free.
The refusal is `ENOSPC`, so the build's threads move and its replicas go elsewhere, as for a full disk. Repairs, drains and controllers are exempt, so confirmed copies and the build's log are not affected.
Nothing is refused while the commands of a build exceed their own limit, since the node frees that space when the disk is full.

| Option | Verdict |
|---|---|
| Apply the owner's quota to running builds | Not built: there is none by default. |
| A controller fails the build that holds most of a short pool | Not built: it would react after seconds, and synced copies stay until the retention ends. |
| The node fails the build | Not built: other nodes may have room for it. |
| Refuse, and nothing else | `TestBackupsLeaveADiskThatItsOwnThreadNeeds` failed, since backups kept the space of the node's own outputs. |
| The writing node also moves that build's backups | That test still failed in one of three runs, when the only other node with room was at the limit too. |
| **A node that has refused a replica does so too** | Chosen |

**Test.** `TestBuildThatStoresWithoutEndSparesOtherBuilds` (test/recovery) and `TestBuildAboveItsLimitGetsNoMoreOfANearlyFullDisk` (internal/store/artifact).
On four disks of 120 MiB, eight threads that stored outputs left 26 MiB free on each, and ones that synced 9 kB at a time 18 to 45. A small build then succeeded within a second.
It did so too after histories that grew without end, but those left only 1 to 39 MiB. From reading, a segment that its own node refuses is written to another without this check, before its sync fails the build.

**Cost.** Such a build can use 79% of a disk, or all but 11 GiB of one above 128 GiB, instead of all of it. Each new copy costs one `statfs`, and while less than that is free the index is traversed every 2 s.
A node that refuses a write still counts as impaired for 5 s, so other builds' threads may move. The owner still cannot free synced copies before the retention ends.
