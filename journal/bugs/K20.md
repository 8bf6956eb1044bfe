# K20: threads in `write_artifact` were unconfirmed without a fault

Ids: K20. Tier 2. Status: fixed

**Found by** the project's own journal ([fault-suite.md](../fault-suite.md)).

**Symptom.** Without a fault, three threads in `write_artifact` were `unconfirmed` for 6.5 s; seen once, at 0bffca2.

**Cause.** A thread was not at a safe point while it wrote, so a stop was partial for as long as the write took. Why those three writes were slow is not known;
that run was not reproduced. A write that is held on a FIFO has the same symptom.

**Fix.** The write is an operation at a safe point, like a transfer. It may end during a stop, but the thread gets the handle only after the resume.
It stays part of the thread's time slice, so a storm of hits behind it does not split.

**Test.** `TestStopIsCompleteDuringAStalledWrite`. It has the setup of `TestThreadOnStalledDiskIsUnconfirmedUntilItsWriteEnds`, and replaces it, since that test required the bug.

**Cost.** A file may appear in a node's artifact store during a stop, as for copies.
