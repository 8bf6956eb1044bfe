# An independent test of native debugging

**Problem** Native breakpoints, steps and stops at crashes had been tested only by their authors. An independent model used them in the terminal debugger, on Jansson 2.14, GoogleTest 1.12's samples and small programs, with GCC 12 and Clang 14, and compared them with GDB 13.

| Find | Cause | End | Test |
|---|---|---|---|
| A condition or logpoint read a global variable in place of a static one of a constructor or inlined function | Only the abstract origin has that variable | Fixed | `TestNamesMeanWhatTheyDoInTheSource` |
| The same for an inherited member, and for one that a lambda of Clang had captured | Only the unit with a class's virtual table defines it; Clang's `this` is the closure | Fixed | the same |
| A name of an enclosing namespace, class or local enumeration was refused as ambiguous | Globals were matched by their suffix alone | Fixed | the same |
| A logpoint printed the bytes after a `char` array without a terminator | | Fixed | the same |
| `break strcmp` missed all 100 calls, without a notice | It is an indirect function | Fixed: each function whose address the resolver takes is a site, and the library's own pointer selects one. Without that, `strcspn` hit twice | `TestIndirectFunctionHitsInItsImplementation` |
| A failover lost one of 3,000 messages of a logpoint on the client, in 3 of 3 runs | The new coordinator answered the client before the session had reconnected | Fixed | `TestMessagesOfLogpointsOnTheClientSurviveAFailover` |
| [native-5](bugs/native-5.md), [crashes-2](bugs/crashes-2.md) | | Open then; see their files | |

**Rule** A local process waits at a logpoint until the session has confirmed the message, or has ended. That costs one more round trip for each message.
Waiting only for a connected session would still lose what its stream had queued, and the build's log is no place for text that only one machine can read.

## What held

- A drain, `SIGTERM`, `SIGKILL` and a restart of all controllers, each once at a hit, during steps and at a crash, gave no wrong value, lost hit or hang.
- `--repeat until-fail` stopped in the one run whose condition held, and 5 runs with 4 threads wrote exactly their 1,000 messages.
- With logpoints on 275 lines of Jansson's `load.c`, the Debug build had GDB's count on each line. RelWithDebInfo had it on 265.
  On the other 10, GDB counted more. Four of the five that were examined have no row in the line table, so GDB's stops were on other lines.
- In Jansson at `-O2`, from GCC and from Clang, over 10,000 values of numeric variables in logpoints equalled GDB's. The only differences were stale stack addresses, which depend on the environment.
  Fewer than 100 values that GDB could compute were unavailable. One `while` line also hit at its repetitions, where GDB stops only at its entry.

## As in GDB

- Where GCC has copied a statement within one block, only the first copy has a trap. Line 586 of `load.c` has 41 passes, and at `-O2` both debuggers count none.
- At `-O2`, `next` can stop on a line of an inlined callee. Both debuggers did so on the same lines of GoogleTest.
- Clang 14 does not say to which function the static variable of an always inlined one belongs, so both read a global variable of that name.

Not examined: the 15 generated optimized programs whose steps differ from GDB's, and storms on an idle machine.

## A second test, in VS Code and under Make and Bazel

Another model ran two projects in VS Code 1.114, with the packaged extension, and read its screenshots. Both were Debug builds from GCC 12.

| Project | What worked |
|---|---|
| GoogleTest 1.12.1, all 45 tests, on nodes and the client | Line and conditional breakpoints, the three steps, locals, nested containers, a hover, a global and bad expressions in the console, and the stops at nine crashes. All tests passed. |
| `protoc` 3.21.12 during its own Ninja build, on the client and on nodes | A line breakpoint and containers in both places. On the client also a condition, a logpoint and the three steps. Four files from the nodes equalled those of a plain run. |

A step showed its line within 0.3 to 0.7 s, on a busy host. New variables took up to 2 s in GoogleTest and 3 s in `protoc`, because each stop starts another GDB.
In the terminal, a threaded Rust program and a forking one from Clang without PIE were tried on a node and on the client, and the latter's source under Make and Bazel.

| Find | End | Test |
|---|---|---|
| An expanded map listed keys and values as alternating numbered children | Fixed | `TestEditorShowsMembersAndMapEntriesWithTheirValues` |
| Every member that is a structure or container showed `{...}`, even an empty one | Fixed: it has GDB's text, or below a pretty-printer a list of its children | the same |
| In a file without text, `next` printed nothing, and `list` said that it had no lines | Fixed | `TestTerminalNamesTheLineAfterAStepInAFileWithoutText` |
| Under Bazel, a breakpoint on an absolute path, as editors send it, never hit | Fixed: Bazel has compilers record `/proc/self/cwd` for the workspace | `TestBazel` |
| Under Make, a crash in a recipe neither stopped the debugger nor left a core file | Fixed: Make is a console command, but has a tracer anyway | `TestCrashInARecipeStopsTheDebuggerAndLeavesACoreFile` |
| Under Make and Bazel, frames have no source text, so an editor does not open the line | Kept: no record shows which text was compiled | |
| Rust's `Vec` and `String` show their fields | Kept: plain GDB does not load the printers of `rust-gdb` | |

## Real suites with logpoints

`TestRealSuiteWithLogpoints` ran each suite once without a debugger, and five times with 97 or 98 other logpoints on evenly spaced statements of the library. That is near what fits in the 64 KiB of a session's breakpoints.
Each prints the last name of its line, and is removed after 1,000 messages. Both projects came from GCC 12, and ran on three nodes of a busy host.

| Project | Tests that passed, in each run | Logpoints that wrote | Messages; with an error |
|---|---|---|---|
| GoogleTest 4d92401b, Debug | 45 of 45 | 312 of 489 | 101,525; 42,999 |
| fmt d16dc664, `-O2 -g` | 23 of 23 | 135 of 490 | 32,781; 23,072 |

The names were chosen by a pattern, so many are functions, types or objects, which a logpoint refuses. The errors and values were not examined.
