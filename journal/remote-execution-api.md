# The Remote Execution API

## The problem

Only Ninja projects could use the pool. Bazel and others speak the Remote Execution API, whose clients upload blobs, and then ask for a command to run in a tree of them.
Bazel's default C++ toolchain names the compiler and the system's headers by absolute paths, which are in no blob. The usual server runs whatever its workers have there, and caches the result under the action's digest alone.

## The rule

An action is a command on the user's files. The endpoint copies its input root to `~/.cache/allstop/reapi/work/actions/DIGEST-0/root`, and `poolsession` runs it as it runs a Ninja edge.
The pool's one cache decides about reuse, from the working directory, which names the action, and from every path that the command has used. The endpoint stores no result.

## Options

Only the chosen option of each row was built. The others were rejected on the arguments given, without measurements.

| Question | Chosen | Rejected |
|---|---|---|
| Where the endpoint runs | In the client, on loopback, with the check of the peer's user id that `dap --listen` has | In the controllers: the pool's certificates have no host name, and nothing would serve the user's tools or take part in a stop. |
| Where blobs wait | In a directory of the user. Nodes fetch them through the client into the artifact store, as for Ninja. | In the artifact store at once: it asks every node before it reports a miss, and a cache hit needs no upload at all. |
| How a command gets its inputs | As real files | As a virtual subtree of `userfiles.Server`. It would save the copy and a second hash of each input, and give all users one path, so that they share results. But each observation there reads the disk, and a command that falls back to the client needs real files anyway. This is the next step if the copies show in a profile. |
| Copies or hard links | Copies | A link changes the `ctime` of all others, which the client takes for an edit during an upload. A command on the client could also write to the blob. |
| `GetActionResult` | A lookup-only thread under `reapi`, for at most 10 s. Always a miss under `bazel`, where `Execute` returns the cached result. | A table from digests to results: a second cache, which would not notice another compiler. |
| Breakpoints | A condition on the parameters of the entry function, made from the name on each node | The table of targets, which is fixed when a build is submitted. Bazel reveals an action only when it executes it. |
| A mnemonic or a native function | One capitalized word is a mnemonic, and `native:` forces the other | Both at once: every process of the build would be traced, and a condition would be in two languages. |
| A failure on a node | It stands | A second run on the client, as for Ninja: the API's clients have their own retries and fallbacks. |
| `.allstopignore` | `allstop bazel` refuses such a workspace | Matching the paths of inputs: what a local action derives from an excluded file arrives as an ordinary blob. |

The nodes needed one new hint, `is_action`: stdout and stderr stay apart, also in a cache entry, and a failed command reports its files, because a client reads the outputs of a failed test.
The hint is part of the key only when it is set, so existing entries stay valid.

## Wrong guesses

- A program that does not exist was expected to fail with `INVALID_ARGUMENT`. A node reports exit code 127 and the reason in stderr, as a shell does, which the API allows.
- Bazel's tests were expected to be cached by the pool. Its wrapper script calls `date`, which looks up the time zone, so they are not. Bazel's own cache still skips unchanged tests.
- The first tests of Bazel 7 ran on nodes only because they ended within milliseconds. The wrapper starts `ps` in the background, whose libnuma lists `/sys/devices/system/node`, and that sent any longer test to the client.
  An action now finds that directory absent. Hiding all of `/sys` would be simpler, but a test that needs it would then fail instead of running on the client.

## Tests

| Claim | Test |
|---|---|
| Bazel 7 gives the outputs, verdicts and exit code of a local run: cold, and with breakpoints and a node's death during a stop | `TestBazel` in `test/bazel` |
| A changed tool prevents reuse; failures are not cached; labels; a stop longer than the timeout, with `shell` and native stacks | The other tests of `test/bazel` |
| Malformed trees, paths that leave the root, wrong digests, oversized requests, damaged blobs, other users | `internal/build/reapi/server_linux_test.go` |
| Generated requests agree with a model of the storage and of trees | `internal/build/reapi/model_linux_test.go` |

`rexec` has not been run against the endpoint, because its Go module was not available. The only other client is the tests' own, which shares no code with the server.

## Beside Buildbarn

47 malformed or unusual requests went once to `allstop reapi` on a local pool, and to Buildbarn (bb-remote-execution 13313e6). 33 got the same status, exit code and outputs.

| Request | Allstop | Buildbarn | Decision |
|---|---|---|---|
| A link target of 5,000 bytes | `INTERNAL` | `UNKNOWN` | Fixed: `INVALID_ARGUMENT` |
| Unsorted names, an empty link target, an output `a/` or `a//b` | `INVALID_ARGUMENT` | Runs | Kept: the specification demands the canonical forms. |
| A repeated name; one of 256 bytes | `INVALID_ARGUMENT` | `INTERNAL`; `UNKNOWN` | Kept |
| A read past the end; an unknown operation | `OUT_OF_RANGE`; `NOT_FOUND` | `INVALID_ARGUMENT` | Kept, as specified |
| A program that is missing or not executable | Exit code 127 or 126 | `INVALID_ARGUMENT` | Kept: the client shows the reason from stderr. |
| A signal; a timeout | Exit code 128 + the signal | -1; 0 | Kept. Both give `DEADLINE_EXCEEDED` and the outputs at a timeout. |
| A FIFO as an output, on a node | Absent | `INVALID_ARGUMENT` | Kept at first, and [fixed later](bugs/J60.md). |

## Real workspaces

These are single runs on one overloaded host, on local pools with two slots for each node, so they say nothing about speed.

| Run | Result |
|---|---|
| Bazel 7.7.1, seven tests of Abseil 20230125.3 with GoogleTest 1.12.1: 242 actions on four nodes. A pause of five minutes, during which one node was killed. | All tests passed, as locally, and all 184 objects, shared libraries and test programs equalled those of a local build. Six tests ran on the client, because this preceded the rule about NUMA. |
| The same after `bazel clean` and a restart of the pool, with that rule | 185 cache hits, 57 actions on nodes and none on the client, with the same outputs and verdicts |
| Bazel 9.0.0, eight tests of Abseil 20260107.0 with GoogleTest 1.17.0: 404 actions on four nodes. A pause of five minutes, during which one node was killed. | All tests passed, as locally, and all 233 objects, shared libraries and test programs equalled those of a local build. No action ran on the client. |
| Bazel 9.0.0, a library, a program, a generated header and a test | The same programs and verdict as locally |

## What an independent model found

While any action ran on the client, one that had read or appended to its own output ran there again, under a rule for files that Ninja's edges share. Actions share none (`TestLocalActionMovesNoOtherActionToTheClient`).

With Bazel 7.7.1 and 9.0.0 on a workspace of 26 actions, these gave the right outputs and verdicts: a tool changed with its size and time kept, a pause longer than a test's timeout, a drain, two invocations at once, and an interrupt.
So did the removal of all blobs during a build. Removing the whole directory `reapi` during one fails it.
Of 22 malformed or unusual actions, two got doubtful answers, the long link target and the FIFO [above](#beside-buildbarn).
