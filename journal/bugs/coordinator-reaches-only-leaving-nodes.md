# coordinator-reaches-only-leaving-nodes: a scale-down fails a build whose coordinator cannot reach the nodes that stay

Tier 2. Status: fixed

**Found by** a tester of 6d2c6a85.

**Symptom.** One controller could not reach the new nodes that replaced the old ones. `drain` hung, and after `SIGTERM` that controller's build failed with a lost event log.

**Cause.** A controller gave up its builds only if it had lost most nodes, or nodes that a build used. It counted draining nodes as capacity, and as providers of their labels.

**Fix.** A build also moves to a controller that reaches over twice as many nodes in service, or two where its own has fewer. A label that only draining and dead nodes have counts as missing. The successor must still reach more nodes in all, so no build moves back.

**Test.** `TestHandoverNeedsAPeerThatReachesManyMoreNodes` (internal/control/controller).

**Cost.** None measured.
