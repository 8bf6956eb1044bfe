# clients-19: allstop gdb sends a source that .allstopignore excludes to the node

Ids: clients-19. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom.** `allstop gdb` sends a source file that `.allstopignore` excludes to the node.

**Cause.** `Stop.findNativeSource` read any absolute path that the debug information named from the debugger's machine, without the policy, and `allstop gdb` sent each frame's source to the node. The fix of cache-3 missed this path. HTML reports took their text from the same function.

**Fix.** A debugger reads no source from its own machine. Each comes from the build's client, through its policy, which now also serves the sources outside the project, such as system headers.
A reading of the other places where clients open a file found no further one that sends it unchecked.

**Test.** `TestExcludedSourceReachesNeitherGDBNorAReport` in `test/native`. `TestFrameInSystemHeaderHasSource` shows that system headers keep their text.

**Cost.** A frame has no text if its source is withheld, even on the owner's machine, or if the client is suspended.
