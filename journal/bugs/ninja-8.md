# ninja-8: detaching from a launched Ninja or test build cancels it

Ids: ninja-8, debugger-2. Tier 2. Status: fixed

**Found by** independent models that tested Ninja builds and the debugger.

**Symptom** `detach`, and `disconnect` with `terminateDebuggee: false`, reported success. Nothing more was built, and the build was cancelled after 30 s.

**Cause** The debugger's process was the client of the build.

**Fix** The client is a child process from the launch on. The debugger acknowledges each of its lines, which keeps them in order with the stops. The end of the debugger interrupts the build, unless a detach has released the child.

**Test** `TestBuildOutlivesItsDebugger` in `test/ninjapool`.

**Cost** Two more processes for such a launch: the client and its watchdog. After a detach, status lines are discarded.

**Wrong guesses and failed attempts** Not built: a debugger that stays until the build ends. Editors kill an adapter 2 s after its disconnect.
