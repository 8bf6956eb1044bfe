# stops-7: a failover cancelled a step without saying so

Ids: stops-7. Tier 2. Status: fixed

**Found by** the simulation, once it required an outcome of each step ([K36](K36.md)).

**Symptom.** The stop after a confirmed step and a failover neither completed the step nor said that it was cancelled.

**Cause.** From reading, there were two. A successor took any step on a node for the one that its saved stop had completed, even if that stop was an earlier one. And it cannot know of a step that has reached no node.

**Fix.** The successor compares the epochs. A session that reconnects to a stop without an outcome of its step says that the failover has cancelled it.

**Test.** `TestSuccessorCancelsAStepThatIsLaterThanItsRecord`, `TestReconnectionReportsAStepThatAFailoverHasLost`, and `checkStepOutcome` in the simulation.

**Cost.** None.
