# shortages-2: the limit on terminals can refuse a read-only open unnoticed
Ids: shortages-2. Tier 2. Status: open for `run_command`

**Found by** the author of the check for `kernel.pty.max`, by reading.

**Symptom.** A command opens `/dev/ptmx` with `O_RDONLY` while its node has reached `kernel.pty.max`. It gets `ENOSPC`, and its result stands. POSIX defines that device only for `O_RDWR`, and no program that does this is known.

**Cause.** The node reads the result of an open of a ptmx device only if it is for writing. The filter of a command that is not recorded reports no other open, and the kernel counts neither these refusals nor the allocations.

**Fix, in part.** The node sees the open of a recorded command. A Ninja edge or a test then runs on the client, and a result of `run_command` is not cached. That call still returns it.

| Option for the rest | Why not |
|---|---|
| Report every open | Each command would pay for it: observing a small compilation makes it 1.8 times as slow. |
| Sample `kernel.pty.nr` | It misses a limit that is reached between two samples. |
| Refuse the device until an open for writing is reported | `test -r /dev/ptmx` would then fail on every node, which is more likely than this bug. |

**Test.** `TestLimitOnTerminalsIsAShortageForAReadOnlyOpen` (internal/exec/command) is expected to fail. `TestSideEffectsPreventCaching` and `TestSystemCallMovesATestByItsNumberAndArguments` cover the fixed part.
