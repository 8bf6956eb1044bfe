# cancelled-threads-lose-recordings: threads that ended together lost their recordings

Ids: cancelled-threads-lose-recordings. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** Of 120 cancelled threads with 1 MB each, about 40 had a recording.

**Cause.** The archive dropped recordings while 32 MiB of it were unspilled, and a thread did not wait for the spill before its end.

**Fix.** Every thread, also a cancelled one, waits for the spill just before its end. The archive has only its documented limit.

**Test.** `TestThreadsThatAreCancelledTogetherKeepTheirRecordings`.

**Cost.** Such threads end at the speed of the spill.
