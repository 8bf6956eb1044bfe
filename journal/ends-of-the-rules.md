# What the rules have ended

At 814fc310, 51 open bugs could lose data, leak or answer wrongly, and stops-16 was a regression of that kind. Six sets of rules replaced the guesses behind them: rebuilds, exclusion, tests, disk, threads and the pool.
A model that had written none of those rules then compared the result with what had been planned.

## The 52 bugs

29 are fixed, 12 equal Ninja, 4 are impossible, and 7 are fixed but for an impossible remainder. An independent model has checked each impossibility. All of these tests passed at 10320a40, and none is an expected failure.

| Bugs | End | Test | Entry |
|---|---|---|---|
| clients-8 | Fixed | `TestRemoteEdgeRunsAfterAListedDirectoryChanges` | [rebuild-rules](rebuild-rules.md) |
| clients-45 | Fixed | `TestEnvFlagRepeatsNoEdge` | [rebuild-rules](rebuild-rules.md) |
| clients-46 | Fixed | `TestChangedCommandKeepsItsUndeclaredInputs` | [rebuild-rules](rebuild-rules.md) |
| final-5 | Fixed | `TestLaterEdgeEmptiesAListedDirectoryOfTheSources` | [rebuild-rules](rebuild-rules.md) |
| final-14 | Fixed | `TestLaterEdgeOverwritesATemporaryFileTwice` | [rebuild-rules](rebuild-rules.md) |
| final-21 | Fixed | `TestUndeclaredInputEditedDuringAChangedCommandStaysAnInput` | [rebuild-rules](rebuild-rules.md) |
| final-22 | Fixed | `TestMigrationKeepsAnEditAfterAPatchWithoutAnOutputFile` | [rebuild-rules](rebuild-rules.md) |
| clients-9, clients-52, final-15, final-16, signals-6, signals-9 | Equal to Ninja | `TestScriptRunsWhenNinjaRunsIt` | [rebuild-rules](rebuild-rules.md) |
| files-18, final-4, K5, ninja-6 | Equal to Ninja | `TestChangeDuringAnUnobservedBuildFollowsNinjasRule` | [rebuild-rules](rebuild-rules.md) |
| files-16, files-26 | Equal to Ninja | `TestMigrationTreatsThePartialOutputOfAScriptAsNinjaDoes` | [rebuild-rules](rebuild-rules.md) |
| clients-54 | Fixed | `TestCopyOfAnExcludedFileWithoutLineMarkersStaysOnTheClient` | [exclusion](exclusion.md) |
| files-36 | Fixed | `TestCopyIsTaintedAcrossInvocations` | [exclusion](exclusion.md) |
| files-43 | Fixed | `TestPrecompiledHeaderIsJudgedByWhatItsCompilerHasRead` | [exclusion](exclusion.md) |
| files-23, files-25, files-32 | Impossible | `TestRuleBeyondManyEntriesOfANamedDirectoryIsFound` | [exclusion](exclusion.md) |
| clients-37 | Fixed | `TestTemporaryFileOfALabelledTestWithASocketReachesTheClient` | [tests-on-nodes](tests-on-nodes.md) |
| clients-38 | Fixed | `TestTestSeesTheFileStatusesOfItsClient` | [values-of-the-client](values-of-the-client.md) |
| recheck-10 | Fixed | `TestPrivilegedSystemCallOfARootUserChangesNoOutcome` | [tests-on-nodes](tests-on-nodes.md) |
| recheck-18 | Fixed | `TestPassedNetworkTestThatOnlyPrintsNoSpaceRunsOnce` | [tests-on-nodes](tests-on-nodes.md) |
| recheck-20 | Fixed | `TestNetworkTestWhoseRunIsLostFailsWithoutASecondRequest` | [tests-on-nodes](tests-on-nodes.md) |
| recheck-25 | Fixed | `TestFailureOfANetworkTestStandsWhileItsNodeIsImpaired` | [tests-on-nodes](tests-on-nodes.md) |
| review-1 | Fixed; impossible for masked variables | `TestVariableWhoseNameAProgramDecodesChangesNoOutcome` | [tests-on-nodes](tests-on-nodes.md) |
| signals-1 | Fixed | `TestMesonTimeoutOnANodeInstallsOnlyFinishedChanges` | [ending-a-test](ending-a-test.md) |
| signals-12, signals-13 | Fixed | `TestLocalMesonTestGetsSIGTERMAndEndsAsUnderMeson` | [ending-a-test](ending-a-test.md) |
| operator-52 | Fixed; impossible for a thread with another tracer | `TestSilentWriteErrorThatLeavesFreeSpaceChangesNoOutput` | [review-of-watched-commands](review-of-watched-commands.md) |
| storage-7 | Fixed | `TestRetryPrintsALineWhoseTextAnEarlierAttemptHasPrintedElsewhere` | [call-matching](call-matching.md) |
| threads-33 | Fixed | `TestRetryMayOmitAPollBeforeAnotherInput` | [call-matching](call-matching.md) |
| threads-37 | Fixed | `TestThreadDoesNotGoBackAfterTheLossOfItsNode` | [output-backups](output-backups.md) |
| stops-13 | Fixed | `TestEachLateResumeOpensTheGateAtThePresentReading` | [frozen-log-and-two-clocks](frozen-log-and-two-clocks.md) |
| stops-16 | Fixed | `TestRefreshShowsLateLinesOnlyToSessions` | [frozen-log-and-two-clocks](frozen-log-and-two-clocks.md) |
| stops-24 | Fixed | `TestSleepToADeadlineAfterALateResumeIsExact` | [frozen-log-and-two-clocks](frozen-log-and-two-clocks.md) |
| K36 | Fixed | `TestPauseBesideAControllerFaultGetsOnlyTheTimeOfTheFailover` | [frozen-log-and-two-clocks](frozen-log-and-two-clocks.md) |
| K15 | Fixed | `TestDownloadServesOnlyTheSyncsThatHaveReturned` | [published-artifacts](published-artifacts.md) |
| K14 | Fixed; impossible beyond 32 MiB of messages | `TestStopIsCompleteOnlyWithTheMessagesOfANodeWithoutThreads` | [undecidable-cases](undecidable-cases.md) |
| K1 | Impossible | `TestSuccessorNamesANodeWhoseThreadsNobodyLists` | [undecidable-cases](undecidable-cases.md) |
| K31 | Fixed; impossible beside a silent node | `TestHitOfASilentNodeIsShownInTheNextStop` | [undecidable-cases](undecidable-cases.md) |
| operator-11 | Fixed; impossible in one migration | `TestLocalClusterAdoptsNoForeignDirectory` | [undecidable-cases](undecidable-cases.md) |
| operator-21 | Fixed; impossible without any contact | `TestClientRefusesTheOldDiskOfAPoolThatItHasSeenGrow` | [undecidable-cases](undecidable-cases.md) |
| operator-22 | Fixed; impossible at a first contact | `TestClientRefusesARevokedControllerAtItsOnlyAddress` | [undecidable-cases](undecidable-cases.md) |
| pool-4 | Fixed | `TestFileSystemRollbackWithoutAnyInformedNodeReusesNoID` | [declared-pool-history](declared-pool-history.md) |
| debugger-9 | Fixed | `TestEditedSourceWithoutAnyRecordOfItsCompilationIsNotShown` | [debugger-9](bugs/debugger-9.md) |

The comparison found one remainder of operator-52 that had been listed as impossible without a review, and was not: [a host with its own seccomp listener](watched-commands.md#what-is-impossible). It also found that the manual no longer stated the limit of operator-21 and operator-22.

## Lines of source

The plan was that the rules for rebuilds, exclusion and tests delete more source than they add. **That holds for their first commits, and not with the later fixes.** These are `git log --numstat` counts of Go files, without tests and generated code.

| Rules | First commits | Added | Deleted | Later fixes | Added | Deleted |
|---|---|---|---|---|---|---|
| Rebuilds | 0cc5f176 | 1,351 | 1,823 | a51000b0, e05f5baf, ea9685c3, 7cbca31b | 481 | 140 |
| Exclusion | e08268b1 | 1,597 | 1,243 | 7b4f4ace, 0498eda7, 6f25e542, 7be0e782 | 687 | 141 |
| Tests | febe42f0, 73a8d213, 2e846614 | 1,852 | 1,834 | 27725128, ff1bcb00, 9bfe959a, 75d15d2e, 2d731391, 3bd2082c, 21d5d0fe | 1,556 | 144 |
| All | | 4,800 | 4,900 | | 2,724 | 425 |

Together they add 7,524 lines and delete 5,325, before the terminal of a CTest test. The guesses are gone, but making a fact true took more code than guessing it: the file statuses and inodes of a test alone are 1,300 lines, and copies that Allstop has not observed 500.

## Real projects

One run each, on three local nodes, as root with 18 variables of a login, two of them masked. Each project was built by Ninja and then, in the same directory, on the pool. Every file was equal, apart from Ninja's logs, and every verdict equal to that of `ctest` or `meson test`.

| Project | Edges on the pool | Tests on nodes |
|---|---|---|
| json-c 0.16 | 83 of 85 | 23 of 23 |
| Jansson 2.14 | 50 of 51 | 213 of 213 |
| libarchive 3.6.2 | 695 of 697 | 703 of 730 |
| fmt 9.1 | 65 of 69 | 20 of 20 |
| Pixman 0.42 | 112 of 117 | 33 of 33 |
| Mbed TLS 2.28 | 326 of 566 | 97 of 103 |
| GoogleTest 1.12 | 152 of 161 | 61 of 63 |
| libgit2 1.5.1, without tests | 182 of 183 | |

Abseil and GLib were not repeated; [their earlier figures](tests-on-nodes.md#real-suites) are 99% and 93%. libgit2's ten tests stay on the client, for the needs that are listed there. LLVM, protobuf, GLib and Crashpad were not built again.

In three runs, the terminal debugger stopped Jansson's build at an edge on four nodes and inspected it. A node was killed, and the build resumed 0, 3 and 7 s later. Each build succeeded with Ninja's bytes.

## Attempts to break the rules

These ran once each through the command line, and none broke a rule.

| Rules | Attempts |
|---|---|
| Rebuilds, with and without a pool | A header that is edited with its old time, or hidden by a new one, also after a build by Ninja; an include directory that is replaced by another or by a link; a library that hides another; an altered object; an edited output and an undeclared input of a script |
| Exclusion | Copies of an excluded header through `mmap`, `tar`, `/proc/self/fd`, a link, a FIFO, `.incbin` and `/var/tmp`, in two builds. No member's disk had its marker. |
| Tests | Ctrl-C, Ctrl-Z and input in an interactive shell, beside `ctest` |
| Disk | See the host with a listener above. |
| Threads | 271 stops of two builds under nine overlapping faults, with a checker of cuts and logs |
| The pool | Controllers that are rolled back alone, and a node with the directory of another pool, were refused. A rollback of all directories repeated no build id. `cluster up` takes 90 s to report such a refusal. |

**Stored bytes.** A running build can exceed its owner's quota. That is no bug: the manual promises only that a new build is refused, and says so under quotas and under the trust assumptions.
