# clients-19: allstop gdb sends a source that .allstopignore excludes to the node

Ids: clients-19. Tier 1. Status: open

**Found by** an independent model that tested the clients.

**Symptom.** `allstop gdb` sends a source file that `.allstopignore` excludes to the node.

**Cause.** From reading: `debug/debugger`, `Stop.findNativeSource` falls back to `os.ReadFile` of any absolute path that the debug information names, without the policy, and `listSources` in `internal/cli` puts each `frame.Source` into `SessionStart.Sources`. The fix of cache-3 missed this path. By the code (not run), the path need not be in the project, and the build may be another user's.

**Fix.** None. Nobody has attempted one yet.

**Test.** It has no test.
