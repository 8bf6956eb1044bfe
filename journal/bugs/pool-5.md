# pool-5: a build that fails for lack of space leaves every disk full
Ids: pool-5. Tier 2. Status: open

**Found by** an independent model that tested pools.

**Symptom** A build whose `write_artifact` calls fill the disks can leave every node full and impaired after it has failed, which delays other builds and can block `drain`.

**Cause** Not traced. The artifacts get synced pins that outlive the build, although its program synced nothing.

**Fix** None.

**Test** `TestDisksRecoverAfterBuildFailsForLackOfSpace` (test/recovery; it needs root for tmpfs, and depends on timing). It checks for impaired nodes 8 s after the failure, and not the delay of other builds. With three artifacts of 60 MB the build succeeded in 1 of 2 runs, so the test writes six.
