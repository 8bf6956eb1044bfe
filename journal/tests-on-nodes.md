# Tests on nodes: rules in place of searches

**Problem.** A test on a node lacked most variables, the user's uid and `TMPDIR`. The client searched programs for code that might notice, which kept 708 of
libarchive's 726 tests on the client with five ordinary variables set, and still missed `syscall(SYS_setgid)` and `st_uid`.

**Rules.** A test has the user's files, variables, uid and `TMPDIR`, and its own loopback; a variable that could be a credential is masked. A test that needs
more, fails or skips itself runs on the client. A run that has used a node's network is repeated only for `--retries`.

## Choices

The alternatives were rejected by reasoning, without a trial.

- **Variables** come in a private query before each execution, so no event log has them. The list that earlier versions sent stays in the request, because `shell` and `export` need it to repeat a test.
- **`TMPDIR`** is part of the overlay, instead of a private directory whose names were compared afterwards. New paths are installed, and existing ones stay withheld. This deleted the copies of failed tests.
- **The uid** comes from a nested user namespace. Root has `CAP_DAC_OVERRIDE` there for its own files, which deleted the comparison of modes.
- **The verdict** is `decideVerdict`. The order is node, client, node. Node, node, client would give both node runs the same files, but would triple the time of every real failure. The last run has its own thread, so that the first keeps its failed command.
- **Network use** is granted by the client to one execution of a run. A flag on the node would not survive a drain or a death.

Wrong guess: `sched_setattr` moved a test whatever its arguments. GLib's thread pool passes the present ones, so 263 of 336 tests ran on nodes. With a comparison, 314 do.

## Real suites

One run each on one machine: a user with uid 33, two supplementary groups and 26 variables, two of them masked, and three nodes of uid 65534. The machine had no route to other hosts.
All verdicts equal those of `ctest` or `meson test`. Mbed TLS's reference is serial, since `ctest -j6` failed five more tests.

| Suite | On nodes | Main needs of the others |
|---|---|---|
| Abseil | 181 of 182 | An existing file in `/tmp` |
| fmt, json-c, Jansson, Pixman | All 20, 23, 213 and 33 | |
| GLib | 314 of 336 | 10 leave a process, and 3 fail |
| GoogleTest | 61 of 63 | An existing directory in `/tmp` |
| libarchive | 717 of 730 | 10 set the flags of a file |
| Mbed TLS | 97 of 103 | 5 read private keys |
| libgit2 | 0 of 10 | 5 read Git repositories, which the client never sends; 4 use the network; 1 lists `/` |

## Deliberate defects

| Defect | Test that failed |
|---|---|
| No search for masked names; uid 0 on nodes; no writes to `TMPDIR`; every failure on a node stands | `TestRandomSuiteSeesTheMachineOfItsUser`, for each defect and both tools. It missed the last until it got a fixed case for it. |
| No private network | `TestSystemCallMovesATestByItsNumberAndArguments` |
| Network use is not recorded | `TestNetworkTestWhoseRunIsLostFailsWithoutASecondRequest` |

## Rows

| Row | End | Test |
|---|---|---|
| clients-37 | Fixed | `TestTemporaryFileOfALabelledTestWithASocketReachesTheClient` |
| recheck-7 | Fixed | `TestLabelledTestWithASocketPassesBesideAnExistingTemporaryDirectory` |
| recheck-21, recheck-22 | Fixed | `TestTemporaryFileOfAFailedTestReachesTheClient` |
| recheck-24 | Fixed, given a cache directory | `TestTestsFindNoDirectoryOfAllstopInTheTemporaryDirectory` |
| recheck-10 | Fixed | `TestPrivilegedSystemCallOfARootUserChangesNoOutcome` |
| recheck-18 | Fixed | `TestPassedNetworkTestThatOnlyPrintsNoSpaceRunsOnce` |
| recheck-20 | Fixed | `TestNetworkTestWhoseRunIsLostFailsWithoutASecondRequest` |
| recheck-25 | Fixed | `TestFailureOfANetworkTestStandsWhileItsNodeIsImpaired` |
| recheck-1 | Fixed, and impossible for masked variables | `TestLabelledTestWithASocketPassesBesideAnUnusedVariable` |
| review-1 | Fixed, and impossible for masked variables | `TestVariableWhoseNameAProgramDecodesChangesNoOutcome` |
| clients-38 | Fixed for the test's ids and the user's files; the files of other users still appear as the user's | `TestFileOwnerOnANodeChangesNoOutcome` |
| clients-30 | Fixed for a test that fails on a node; the differences remain, so one can still pass because of them | `TestDirectoryHasTheLinkCountOfTheClient` |
| clients-43 | Fixed for other processes, and for a test that fails on a node; core files, `d_ino` and the parent's pid still differ | `TestProcessOfTheClientIsVisibleToATest`, `TestCrashedChildLeavesNoCoreFileInItsDirectory` |

**Two runs that look alike.** A program decodes the name `TOKEN`, and fails if the value begins with `a`. The user has `TOKEN=a81f...` in one run and `TOKEN=b81f...` in the other.
Either may be a credential, so the node gets the same placeholder. `getenv` is no system call, so the files, calls and output are equal, whereas `ctest` fails the first and passes the second.
Only sending the secret, or keeping every test on the client while any variable is masked, separates them. The summary names the masked variables.

## Review

A model that wrote none of the above checked the four rows that were left.

- **review-1 holds.** The only safe side is to keep every test on the client while any variable is masked, which is so in nearly every login.
- **A write to a mapped input (clients-30) was not impossible.** The first write is an intercepted call, and `/proc` then shows whether the test has the file open or mapped. Such a test now runs on the client.
- **Other users' files in the project (clients-38) were not impossible.** The client has the used paths and their owners, so such a test now runs there. That moves most tests of a checkout that another account owns.
  A first version also failed a labelled test that had used the network, and so could not move. Such a run now stands.
- **The remainder is one case.** Two programs call `stat` on `/etc/passwd` and exit with 0 on a node, and one has required `st_uid` to be its own. Their calls, files and output are equal, but `ctest` fails only that one.
  The same pair exists for `st_nlink`, `d_ino`, `getppid` and the core flag of a wait status. Every dynamic program examines a file of root, and every shell calls `getppid`, so the safe side is to use no node.
  This is an impossibility of detection. A tracer could instead rewrite the results of `stat` and `getdents`, at two stops for each call; that was not built.

The review also found the user's values of `HOME`, `PATH` and `ASAN_OPTIONS` in event logs, and those of `--env` in that of Meson's build. The former now arrive with the private answer, and the node keeps them in memory for `shell` and `export`.
The latter are no longer options of that build. `TestValuesOfTheUsersVariablesAreNotStored` searches the dumps of both builds.

## Details beyond the manual

**Metadata.** `stat` shows your machine's owners, link counts and inode numbers. Outputs keep theirs on your machine. As in a container, pids are arbitrary, and the limit on core files is the node's.
