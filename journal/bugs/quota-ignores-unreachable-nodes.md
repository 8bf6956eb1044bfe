# quota-ignores-unreachable-nodes: a controller that cannot reach some nodes lets builds past the quota

Tier 3. Status: fixed

**Found by** a tester of 6d2c6a85.

**Symptom.** With one controller cut off from the holders, `allstop quota` printed the right size or 0, and 8 of 20 builds were accepted far above the quota.

**Cause.** A controller asked only the nodes with which it had a session itself.

**Fix.** It asks those that any controller hears, as `allstop nodes` lists them, and reaches them through that controller.

**Test.** `TestStoredSizeCountsNodesThatOneControllerCannotReach` (test/operations).

**Cost.** One round trip between the controllers for each measurement while a node is silent.
