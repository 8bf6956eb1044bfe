# failover-beside-silent-nodes-repeats-hit: a shown hit came again after a failover

Ids: failover-beside-silent-nodes-repeats-hit. Tier 1. Status: fixed

**Found by** a tester of 6d2c6a85.

**Symptom.** At a hit, all nodes were suspended for 7 s and the coordinator was killed. After the resume of the successor's partial stop, the same hit stopped the build again.

**Cause.** A successor learns hits from the reports of their nodes. Its stop had none, so its resume consumed none.

**Fix.** A session that reconnects names the hits that it has shown from its last complete stop on. The end of the successor's stop consumes those too, and the saved state keeps them.

| Rejected on paper | Reason |
|---|---|
| Consume the hits of the saved stop | The record does not prove that a debugger has received them, so a hit could be lost. It also lacks a stop that was not saved yet. |
| Show the hits of the saved stop again | A step is not saved, so they may be hits of an earlier stop. |

**The same symptom in a session.** The answer to a resume or step could precede a revision of the ended epoch in the event stream, which then showed its hits again. The simulation exempted that case from its check of repeated hits.
The session now drops such a revision, and the exemption is gone. The check also counts the hits of a stop that a failover has replaced.

**Test.** `TestHitOnSilentNodesIsNotShownAgainAfterAFailover` (test/stops), `TestSuccessorConsumesTheShownHitsOfSilentNodes` and `TestRevisionThatFollowsTheAnswerToAResumeIsNotShown`. Each seed of the simulation has the scenario, and 8 of 8 find the mutant `omitted-hit-repeats`.

**Cost.** About 16 bytes for each hit in a request to reconnect, and in the saved state for each omitted one. If another client resumes the stop before any session that has shown the hit is back, the hit is shown again.
