# A crash that a debugger has shown decides its command

**Problem** At the stop for a crash the process is alive, so its command has no result. A drain, `SIGTERM` or the death of the node ended the command, and the next run of an
intermittent crash passed. The user had seen a crash in a build that then succeeded (crashes-2).

**Rule** The event log gets each crash before any report has its hit. A later run of that command gives its own result only if it repeats those crashes: the same signal in a program with the same name or content, at least as often.
Otherwise the command fails with the first one that is missing, with its exit code and the output until then. A retry or `restart` forgets them.
A drain waits for such a command, and `SIGTERM` waits for the share of its timeout that running commands get. That keeps the live process and the core file too.

| Option | Verdict |
|---|---|
| Only wait for the resume | Does nothing for a node that dies or runs out of time |
| Let the command run to its end during the stop | A frozen process would run, and its other effects could be seen |
| The crash is always the result | Fails a good build: two scripts of GoogleTest's own suite expect nine crashes of their children, in every run |
| **Run again, and compare the crashes** | Chosen |

The comparison must not depend on the debugger, which may have left by then. A repeated run therefore reports its crashes in any case, also the reports of sanitizers that go on.
A shard that is frozen for a handover cannot log, so a crash in that moment is not shown.

**What cannot be decided** A script's child crashes in the lost run and not in the next. Whether the script would have tolerated that is lost with the node, since both kinds of script look alike until the child's exit. The command fails, which is the safe side.

**Edges and tests** keep their own rules after that result: an edge runs on the client, and a test is flaky. `TestLostRunOfAnEdgeOrTestKeepsTheVerdictOfItsCrash` gets the same verdict without a fault, with a drain and with a node's death, for an edge, a test and a repeated test. Without the comparison, the three deaths fail it.
Its first version chose the crash by a file that it edited during the stop, and the build passed after a death; an edited input is a reason to run again. By the code, a loss of so many nodes that the threads [start anew](lost-threads.md) also loses their crashes, as it loses every result that the client lacks.

| Row | End | Test |
|---|---|---|
| crashes-2 | Fixed | `TestDrainKeepsTheVerdictOfACrashThatHasStoppedTheDebugger`, `TestLostRunKeepsTheVerdictOfACrashThatHasStoppedTheDebugger` |
