# A new user, and upgrades with the released binaries

## Problem

`test/upgrade` opens small archives, and the tutorial's test knows the product. Neither shows that the manual suffices, or that the changelog names every changed behavior.
A model that had written none of the code checked both at e8326789, and repeated the upgrades at 1b401eea and bc91a10b. The host was shared, at load averages of 90 to 280.

## The manual, as a user other than root

| Check | Result |
|---|---|
| The README's example and `go test ./...`, in a new clone on two cores | Passed, in 706 s. At bc91a10b two tests failed, in 784 s: a comparison of snapshots that had gained a field, which dc9b77da fixes, and [a seed of the simulation](bugs/K35.md). |
| The tutorial; deployment and operations on loopback, with groups, quotas, a router, a replaced controller and a restore | As written. The host has no running systemd, so the daemons were started with the flags of the units. |
| Make (Lua, with Make's outputs), Bazel, `reapi`, `shell`, `gdb` and `export` | Two gaps. The CMake example named only the launcher for C, so a C++ project sent nothing to the pool. At a failed action, its variables are in the frame `run_action`, not in the selected one. |
| The release archive on two cores, with libuv | A node was killed at a breakpoint on an edge, at one beside frozen compilers, and after a conditional native breakpoint and two steps. Each build succeeded. All 446 objects, libraries and programs were Ninja's, and the 8 tests had the verdicts of `ctest`. |

## Upgrades

Each of 575ed13, 0962a31, d0559017 and 814fc310 made a pool of three controllers and five nodes, with users, shares, both kinds of revocation, a drained node and synced artifacts, and a local cluster.
The last three also left cache entries, failed builds, dumps, and built and failed Ninja directories. The old and the new binary then answered the same requests, including debugger sessions that run backwards.

Of 135, 435, 525 and 525 compared files, only hints, a new count of commands, and the audit records of the requests themselves differed. The old authority renewed and issued credentials, and edits in the old build directories gave Ninja's outputs.
Files that an old client had derived from an excluded one did not reach a new pool. 814fc310 refused to start on the upgraded directories, which stayed usable.

Every flag in the `--help` of d0559017 and 814fc310 remains, and so does every metric of 814fc310. Comparing flags found little, so the tests of 814fc310 ran against the new binary, with `ALLSTOP_TEST_BINARY`:

| Packages | Result |
|---|---|
| `tutorial`, `cli`, `dap`, `postmortem`, `programs`, `promises` | Passed |
| `native`, `ninja`, `suites` | 8, 2 and 32 tests failed. They were classified by their messages: expected failures of bugs that are fixed, a client of protocol 7, and changed behavior. |
| `operations` | Ended after 30 minutes, when 8 tests of drains and full disks had failed. Most waited three minutes for a state that no longer occurs. |

These changes had no upgrade step:

- A test that fails on a node also runs on the client, and counts as passed if it works only there.
- A failed test's temporary files no longer go to `allstop-failed-test-*`.
- Under `--label`, a failed test that has used the network is no longer repeated.
- The action cache of d0559017 and earlier releases counts as empty.
- `cluster up` lost two flags of 575ed13, and four metrics of its relays are gone.

The table of formats had two wrong versions, both of caches and already at 814fc310. `TestOperationsPageListsThePresentFormatVersions` now compares it with the code.
