# Which limits have a test

The goal: for each limit of [the manual](../docs/limits.md), input just below it fails no other build, and input above it gets a quick, clear refusal.
Only a test of the constants' values covered all rows. This is the inventory. No limit that was tried broke that rule.

| Coverage | Limits |
|---|---|
| Both sides, through a client and beside a build that exchanges messages on all nodes (`test/security`) | `ValueSize`, `SearchSize`, `IntegerBits`, `SourceSize`, `SyntaxDepth`, `SubmissionSize`, `NodeDumpSize`, `BreakpointCount`, `QuerySize`, `EvaluationSteps`, `ReportedFrameCount` |
| The same, only with `ALLSTOP_TEST_LARGE=1`, which CI does not set | `ObjectSize` (string, list, set, dict, comprehension), `ThreadMemory`, `ThreadLogSize`, `BuildLogSize`, `LogpointSize`, `LiveThreadCount`, `ArtifactSize`, `TreeChangeCount`, `ObservedPathCount`, `TopLevelSteps`, `WorkspaceFileCount`, `WorkspaceSize`, `TotalProgramSize`, `SmallProgramSize`, `QueuedBuildCount`, `CommandVolumeSize`, `CommandSessionCount`, `ArchiveSize` |
| Through a client, on one or both sides | `ValueDepth`, `NestingDepth`, `CallDepth`, `ThreadDescriptionSize`, `ReadSize`, `LogLineSize`, `CommandOutputSize`, `CacheEntrySize`, `SharedUserCount`, `CutFailureCount`, `NodeRecordSize`, `RetainedCommandCount`, `RetainedTreeCount` |
| Through a client, with a lower value | `SlotThreadCount`, `BuildDiskSize`, `DefaultRunningBuildCount`, `DefaultNodeCount`, `ClientSilenceHours`; `InlineOutcomeSize` and `SavedMemorySize` far above their values |
| Unit tests only | `MessageWindow`, `ShortageSeconds`, `TraceSize`, `DiagnosticSize`, `TraceDiagnosticSize`, `CachedRunCount`, `DebugSessionCount`, `BreakpointSetSize`, `DebugRequestSize`, `DumpFieldSize`, `NativeFrameCount`, `RetainedSize`, `ReservationCount` |
| No test was found, and none was tried | `MessageOverhead`, `MinSlotThreadCount`, `SharedRunCount`, `ViewCacheSize`, `ArchivedMailboxSize`, `RecordedOutputSize`, `RecordedErrorSize`, `ClientDumpSize`, `DumpSize`, `NativeThreadCount`, `NativeSourceSize`, `CoreFileSize`, `RetainedStackSize`, `AuditRecordCount` |

Of the last row, only `DumpSize` refuses a request. The others bound what is kept, shown or counted.

A refusal is only as quick as the input is to produce. On three cores of a busy host, both sides together took 68 s for `LiveThreadCount`, 54 s for `WorkspaceSize`, 43 s for `TreeChangeCount` and 39 s for `ObservedPathCount`.

## Two inputs that a tester saw accepted

- A dict of 4.3 million entries. Assignments are refused beyond 4,194,304 entries, but a comprehension is charged for its keys and values like a list, and is refused beyond 8,388,608. The manual now says so. The code is unchanged: a lower limit would end the replay of a stored dump of such a program.
- A dump above 64 MiB for one node. History that the node has moved to artifacts is not in its part. 63 threads with arguments of 1 MiB are dumped, and 65 are refused with both sizes.
