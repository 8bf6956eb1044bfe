# crash-in-handover-is-lost: a crash during a handover did not stop the debugger

Ids: crash-in-handover-is-lost. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A command crashed while its shard was frozen for a handover. The next run passed, and so did the build.

**Cause.** The commands of a frozen shard ran on, but that shard can log no crash.

**Fix.** While a debugger stops at failures, the shard freezes only after its commands have. A crash before that is logged and shown. If the handover is undone, the commands go on as after a yield, so a run that then fails is repeated. A command that does not freeze within 2 s, as on a broken disk, does not hold up the handover.

The script now ends with its setup error "the command was killed before its crash": it triggers the crash after the freeze, when the process no longer runs. Its control, which crashes before the freeze, is unchanged.

**Test.** `TestSuspendedCommandStaysFrozenAcrossTheThawOfItsGroup`. `TestCrashDuringAHandoverStopsTheDebugger` (test/recovery) is the script's case and its control on real processes, with its check unchanged: a program that has crashed has stopped the debugger. Only its setup error is gone: if the program is killed before it can crash, the build must succeed.

**Cost.** One freeze of the commands in each handover of a debugged build.
