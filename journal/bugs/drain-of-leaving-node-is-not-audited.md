# drain-of-leaving-node-is-not-audited: the drain of a leaving node had no audit record

Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** `drain` after `SIGTERM` took effect without a record.

**Cause.** It compared with the view, which shows a leaving node as draining.

**Fix.** It compares with the administrator's stored flag.

**Test.** `TestDrainOfALeavingNodeIsAudited` (test/recovery).

**Cost.** None measured.
