# V9: four rare failures of native debugging
Ids: V9. Tier 2. Status: fixed

**Found by** testers of e8326789, once each.

| Symptom | Cause | Fix | Test (internal/exec/breakpoints) |
|---|---|---|---|
| A breakpoint fails a program that uses `CLONE_UNTRACED` | The child ran among the traps | [The process is released first](breakpoint-hangs-stripped-asan-program.md) | `TestTrapsLeaveUnusualProgramsUnchanged/clone_untraced_child` |
| A breakpoint kills a program whose seccomp filter forbids `rt_sigaction` | The follower makes that call to restore a handler of `SIGTRAP` | It runs each new filter of such a process on its call, and releases the process if that is refused. It cannot read a filter that is older than the breakpoint. | `TestTrapsLeaveUnusualProgramsUnchanged/filter_calls` |
| Breakpoints never hit with `-gz=zlib-gnu` | The sections are named `.zdebug_*` | They are read | `TestBreakpointHitsOnceInEachPass` |
| Exit code 1 of a static UBSan program is shown as a report | Its C library and its sanitizer share one mapping | In a static program, the unwinder's process checks that the call is in the sanitizer's exit function. A stripped one has no such symbol, so its fatal report is a plain failure. | `TestExitOfAStaticProgramIsAReportOnlyIfUBSanCausesIt` |

A later tester found the converse: with GCC's `-static-libasan` or `-static-pie`, a fatal report was a plain exit code, because only the symbol table named the runtime. A format string of the runtime now identifies it too, and the last test covers both kinds of linkage.
