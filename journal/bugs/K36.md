# K36: checks with exemptions that hide bugs

Ids: K36. Tier 1. Status: partly fixed (the other exemptions remain; no user sees them)

**Found by** the project's own journal.

**Symptom.** The simulation looked for omitted threads only in `main` once a node had failed. The pause has no 5 s bound beside a controller's fault, two mutants are not found, and about 15 tests refresh until a stop is complete.

**Cause.** The first exemption covered K1.

**Fix.** It now applies only to a stop that names its unlisted nodes. 6,000 schedules passed. The bound beside a controller's fault was not added, since an election and the wait of 4.5 s for thread lists exceed it (K28). The mutants were not run again.

**Test.** `checkKnownThreadsListed` in the simulation. The tests of K1 and K28 show what the remaining exemptions cover.

**Cost.** None.
