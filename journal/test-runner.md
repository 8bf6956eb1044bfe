# Running the tests of CMake and Meson

## Problem

Tests are what hangs and crashes, and they reached neither the pool nor the debugger. `ninja test` is one console edge, in which `ctest` runs them all on the client.

## Who orders the tests

| Option | Result |
|---|---|
| Run `ctest -R NAME` or `meson test NAME` in each thread | Not built. The verdicts would be exact for free. But each run parses the whole list, fixtures would run once for each test, and the tool's own timeout would kill the evidence. |
| Generate a Ninja graph, with a pool for each lock | Not built. An edge is in one pool, and a test can have several locks. A failed test must also not keep the cleanup of its fixture from running. |
| A scheduler of its own, above the executor that Ninja edges use | Chosen. It has under 200 lines, and a property test checks it in virtual time. |

## What the listings lack

`ctest --show-only=json-v1` has every property, and its `DEPENDS` already includes the order that fixtures imply. Passing `-R` on to it also adds the fixtures of the matches.

The guess was that `meson introspect --tests` is as complete. Meson 1.0 leaves out `should_fail` and the default test setup, with its variables, its factor on timeouts and its excluded suites. It also applies
`prepend` to an empty environment, so a test that extends `PATH` would lose the rest. A short script under `meson runpython` reads those from Meson's own files. That is a private interface, so the two lists are
compared by name, and a difference is an error.

## Verdicts

`test/suites` runs 31 CTest tests and 14 Meson tests under their own tool and under `allstop test`, and compares the verdicts. These rules are easy to get wrong:

- `WILL_FAIL` does not cover a crash, but covers `exit 139`. A node must therefore report the signal apart from the exit code. Meson's `should_fail` covers both, and not the code 99.
- `PASS_REGULAR_EXPRESSION` replaces the exit code, and CMake's dot matches a line end, while its braces are literal.

`--timeout` could have been a bound on every test. It is the default for tests without their own, as in `ctest`, because a bound would fail a test that its author knows to be slow.
