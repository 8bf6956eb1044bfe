# breakpoint-passed-without-notice: a node that has missed a stop counts as stopped for a new breakpoint

Ids: breakpoint-passed-without-notice. Tier 1. Status: fixed

**Found by** a tester, who cut one node off from its controllers for 1.5 s.

**Symptom.** A breakpoint that was set during the partial stop was verified after 8 ms. That node's thread passed it, and the promised notice never came.

**Cause.** The coordinator took the mode of the last directive that it had sent for the state of the node.

**Fix.** A node can miss breakpoints until it has confirmed the stop. The request waits its 250 ms, and the notice names the node.

**Test.** `TestBreakpointsOfAPartialStopAreUnconfirmedOnANodeThatMayStillRun` (internal/stop/epoch). The tester's script passes.

**Cost.** The notice also names a node that has fallen silent after its confirmation, or whose report has an unconfirmed thread.
