# clients-57: with a pool, Ctrl-C in a console edge killed it 5 s later

Ids: clients-57. Tier 2. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** GDB in a `USES_TERMINAL` target was killed 5 s after a Ctrl-C that it had handled.

**Cause** `interruptCommands` waited for at most 5 s, and Ninja waits without a limit. A second Ctrl-C also ended Allstop, and with it the command.

**Fix** After SIGINT the client agent waits while the first process of any command exists. A repeated SIGINT does not end Allstop while a console edge runs.

The limit stays for the other signals, and its removal was not tried: the agent also gets SIGTERM when a debugger quits or the plan is aborted, which must not hang. It stays for descendants, because the background processes of a shell ignore SIGINT and keep the output open.

**Test** `TestConsoleCommandSurvivesInterrupts`, and the expected failure `TestConsoleCommandSurvivesTerminationOfTheBuild`, in `test/ninjapool`.

**Cost** As under Ninja, Ctrl-C does not end a build whose console command ignores it. Any other command that ignores it needs a second Ctrl-C.

**End** Fixed by [one routine that ends a test](../ending-a-test.md).
