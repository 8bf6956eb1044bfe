# operator-42: a shell keeps running after `share --remove`

Ids: operator-42. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** Ten seconds after `share --remove` had returned, the removed user's shell still read the command's files, and sent them over the node's network.

**Cause.** `RunSession` checked access only when input or output passed.

**Fix.** The controller checks a session's access after every change of the pool's state, and cancels the session, which kills its processes.

**Test.** `TestRemovedShareEndsOpenStreams/shell_without_input_or_output` fails without the fix.

**Cost.** One goroutine for each session.
