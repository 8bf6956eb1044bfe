# thread-returns-to-drained-node: a thread can return to a node after its drain has succeeded

Tier 3. Status: open

**Found by** a tester of 6d2c6a85, by reading.

**Symptom.** `drain` moves a thread to a smaller node, and returns. If the thread then runs a command that only the drained node is large enough for, it returns there, although `drain` has said that nothing depends on that node. Stopping the node then counts as a failure. A second `drain` waits for the command.

**Cause.** `findLargerPredecessor` does that on purpose, since ff69f5df. A drain cannot know a thread's later commands.

**Not attempted.** Without the return, the thread waits until a large node is in service. Keeping it on the large node would make the drain wait for its end.

**Test.** `TestThreadReturnsToADrainedNodeForItsNextLargeCommand` (test/recovery) shows it, and requires it. A fix has to replace that test.
