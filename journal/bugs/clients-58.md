# clients-58: quitting the debugger deleted the outputs of edges that never ran

Ids: clients-58. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** `quit` at a breakpoint, or before `run`, deleted the output of a waiting edge if the edge had a depfile, or if the user had edited the output. That could be a file in the source tree that the edge updates in place. The same held for Ctrl-C while an edge ran on a node.

**Cause** `finalizePlan` took every job that had returned an error for an interrupted command.

**Fix** It removes outputs only after an `InterruptedCommandError`, which the executors return if a process has started on the client and has not run to its end. Other edges stay out of date, because their log entries are invalidated when their jobs begin.

**Test** `TestAbortedBuildRemovesOnlyOutputsOfInterruptedCommands` in `test/ninjapool`.

**Cost** None.
