# queued-build-outlives-container: a queued build outlived its client for two hours

Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A Ninja build whose container was killed in the queue started later, and held a place of `--max-running-builds`.

**Cause.** Only a coordinator followed the client's connection, and it took one that it had never seen for silent.

**Fix.** The controller of a queued build follows it, also that of a client agent, cancels the build at the same timeouts, and passes what it knows to the coordinator.

**Test.** `TestQueuedBuildEndsWithItsClient` (internal/control/controller).

**Cost.** None measured.
