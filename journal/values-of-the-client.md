# A test sees the values of its client

**Problem.** A test that `ctest` fails passed on a node if it depended on a link count, an owner, an inode number or its parent's pid 1. No system call shows which field of a result a program uses, so such a test cannot be detected.

**Rule.** The agent performs a test's `stat`, `lstat`, `fstat`, `newfstatat`, `statx`, `getdents64` and `getppid` itself. A file of the client has the client's device, inode number, link count, owner, group and special mode bits.
A number that is arbitrary under `ctest` too keeps its relations. What the agent cannot answer moves the test. Other commands have the same filter as before.

## Choices

The alternatives were rejected by reasoning, without a trial.

| Subject | Choice | Rejected |
|---|---|---|
| Transport | A private query at the first use. The first answer also has up to 64 system paths that other tests have needed. | Fields of a fact: every compilation would carry them, and they change without a change of content. |
| Lookup | One component at a time, with the owner's permissions | `openat2` has the agent's capabilities and `/proc/self`. A second stop after the kernel's own call would compete with breakpoints and other tracers. |
| Inodes of existing files | The client's, also after a write, a rename or a removal | The overlay's with correct relations: a test can compare them with a number that was recorded on the client. |
| Inodes of new files | Counted from `0x70000000`, around those of the client | The node's are small, and collide with the client's. A high bit breaks 32-bit programs. |
| `getdents64` | The agent reads a duplicate of the descriptor, and delivers the result at a ptrace stop. | A listener's response: from reading the kernel, a simultaneous signal discards it and restarts the call, which would lose entries. |
| The parent | `getppid` of the first process returns an unused pid. | A real process in between, which every signal, exit status and listing would have to account for |

A test moves if it uses a 32-bit `stat` other than `statx` or the old `getdents`, lists a directory under its own tracer, examines a path beyond `PATH_MAX`, links an existing file,
examines a new file that inherits another group, or has its parent both from `getppid` and from `/proc`. It no longer moves for another user's file in the project. The arm64 code is compiled, and has not been run.

## Cost

Three nodes with two slots each, on 8 cores of a machine whose load was 70 to 260, as root. The versions alternated, three runs each. All tests passed.

| | Before | After |
|---|---|---|
| `stat` of a path with three components, the fastest of 100 batches | 10–11 µs | 32–38 µs |
| `fstat` | 8–9 µs | 22–27 µs |
| `lseek` and `getdents64` | 11–13 µs | 107–164 µs |
| libarchive, on nodes of 730 | 703 | 702–703 |
| Its median test | 162, 168, 200 ms | 134, 161, 181 ms |
| Its suite | 35, 43, 40 s | 54, 43, 48 s |
| json-c, on nodes of 23 | 23, and 2 in a second run | 23, also in a second run |
| Its median test | 764, 982, 2114 ms | 1032, 1065, 1349 ms |

The noise exceeds the difference for an ordinary test. libarchive's suite is as long as its fuzz tests, which move to the client after 100,000 calls. That now takes longer, and in two of four runs one of them missed the 20 s and stayed on its node.
json-c removes an earlier output and copies a file of the same name there, which had counted as a write to an open input.

## Rows

| Value | End | Test |
|---|---|---|
| Link counts (clients-30), owners (clients-38), inodes of existing files, `d_ino`, `getppid` (clients-43) | Fixed | `TestValueOfANodeMakesNoFailingTestPass`, and `TestTestSeesTheFileStatusesOfItsClient` on three kinds of node |
| The number of a pid, and the parent 1 that `/proc` shows | Equal to the oracle: `ctest` gives either verdict, depending on its PID namespace. | `TestCTestGivesEitherVerdictForTheNumberOfAProcess` |
| The inode number of a new file | Equal to the oracle | `TestCTestGivesEitherVerdictForTheInodeNumberOfANewFile` |
| The inode number of an output, from one test to the next | Fixed, as [values-1](bugs/values-1.md) | `TestOutputKeepsItsInodeNumberBetweenTests` |

**Two runs that look alike.** A program writes a file, calls `fstat` on it, and saves a hash. In one run the hash covers `st_ino`, and a later test passes only if that number has changed. In the other it covers `st_size`.
Their calls are equal, but only the first needs the client, because no call chooses the inode of the file that the client installs. The C library calls `fstat` on every stream, so the safe side would move every test that writes a file.

## Review by an independent model

**That impossibility does not hold.** The two runs look alike, but they do not need different answers. No call chooses an inode number, but the client can create an empty file in its staging area first,
let the agent answer with that file's number, and later fill it and rename it to the output. That is right for both runs, and moves no test. A changed file that already exists would have to be written in place.
The case is rare, since it needs one test to record the number of its output and another to compare it.

**The change to `TestFileOfAnotherUserInTheProjectKeepsItsOwner` is as strict.** The old test failed if a node showed the file as the user's own, and allowed a move to the client.
With the negated script such a node fails the test, which then runs on the client, so "2 ran on nodes" fails. The new test also rules out the move.

## The inodes of outputs

| A test leaves | Its number on the node | On the client |
|---|---|---|
| A new file or directory that it has examined | That of an empty one in the client's staging area, reserved in batches of 4 to 256 | The reserved one gets the content, and is renamed into place. |
| A file that it has changed or renamed | The client's | After the usual installation, the displaced inode gets the new content and replaces the output. |
| A directory in place of another | The old one's, as a file system may reuse it | The old one stays. |
| Anything else whose number it has seen, such as a new link or a file on another file system | Arbitrary | The test runs there. |

Moving every test with dependents was rejected, since a later invocation can compare numbers too. So was moving every test that examines an output: the C library calls `fstat` on each stream.
A write in place was rejected because a kill would leave half a file. The price of the chosen order is a second copy of each such output.
All 23 tests of json-c and all 213 of Jansson stay on nodes, in a first and a second run. Under `--label`, which `ctest` has no counterpart of, the files that a failed test leaves in `TMPDIR` still get other numbers.

**An independent review found a loss.** A test renamed a log and changed a file of 30 MB, and another process appended to the log under its new name. The line was lost in three runs of three, and kept under `ctest`.
The output's status was read only when its inode was to be restored, so the append counted as unmodified, and the original inode came back with the old content. The status is now that from before the installation, and a file that is open for writing is left alone.
Such an output keeps its content and loses its number. The line was then kept in three runs of three.
The tests are `TestRestoredInodeUndoesNoChangeOfAnotherProcess` and `TestOutputThatIsOpenForWritingKeepsItsInstalledInode`.

**An `open` between the last check and the rename** was still not noticed, and its writes went to an unlinked inode. That rename is now a transaction like every other replacement: it keeps a link to the displaced inode,
takes a read lease on it after the rename, and moves it back if the kernel refuses that or the file has changed. The test is `TestOutputThatIsOpenedJustBeforeTheRenameKeepsItsInstalledInode`.
A first version took a write lease, so a mere reader would have cost the output its number.

**The files of a labelled test in `TMPDIR`** keep other inode numbers if its run stands because it has failed or used the network. That breaks no rule. The first rule of tests gives it a `TMPDIR`, and no particular number for a new file.
The remedy for any further need is a run on the client, which the rules withdraw for exactly these runs: the user has asked for the node. A later test that compares a number which such a run has recorded compares a value of that node, like its network address.
A reservation would also need an entry in `TMPDIR` itself where that is another file system, and tests can list it ([recheck-24](bugs/recheck-24.md)).
