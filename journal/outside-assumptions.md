# The code against the documents that it relies on

## Problem

Tests show that the code agrees with its authors' idea of the kernel, the libraries and the protocol. This
review compared that idea with the texts. It was made by a model that had written none of the code.

| Area | Opened |
|---|---|
| DAP | `debugAdapterProtocol.json` of microsoft/debug-adapter-protocol at `e34479c`: the descriptions of about 20 requests, events and types |
| Raft | go.etcd.io/raft v3.7.0: `doc.go`, the comments of `Ready`, `Node` and `RawNode` |
| Starlark | go.starlark.net at `89a6a09411d5`: `debug.go`, `Call`, parts of `interp.go`, the `Freeze` methods and the uses of `Iterate` |
| Processes | Linux `Documentation/admin-guide/cgroup-v2.rst` (`cgroup.freeze`, `cgroup.events`); man-pages 6.03: `prctl(2)`, `proc(5)`, `setpgid(2)`, `signal(7)` |
| Disks | `fsync(2)`, `sync_file_range(2)`; Linux `Documentation/core-api/errseq.rst`; excerpts of `vfs.txt` ("Handling errors during writeback") and of the patch that made `errseq_sample` show unseen errors to new descriptors |
| Go 1.26 | `syscall.RawConn`, `RawSyscall`, `Pdeathsig`, `internal/poll`, `tls.Conn.Write`, `Timer.Reset` |

## Fixed

### A stop changed a command's result

The signal freezer sent `SIGSTOP` to a whole tree in one pass, parents first. But a signal only takes effect when its target
runs. A parent that is woken inside `waitpid(WUNTRACED)` can still find its child stopped, and acts on that after the resume:
`bash` with `set -m` reported status 147 for a job that was running. `TestParentDoesNotSeeFrozenChild` failed in 8 of 9 runs, on
1, 2 and 4 cores. The cgroup freezer was not affected.

A process now gets its signal only once all its ancestors have stopped, and a parent in `vfork` gets one too. The test then passed 9 of 9 runs.
Each level of the tree costs one more poll. `BenchmarkFreeze/signal`, one core, 150 rounds, old and new alternately, on a machine
with a load average of 25 to 125; p50 in milliseconds:

| Ancestors of the busy process | Other commands | User | Before | After |
|---|---|---|---|---|
| 1 | 0 | root | 3.1, 2.1, 2.3 | 3.4, 3.1, 2.3 |
| 1 | 4 | root | 3.0, 2.0, 2.1 | 2.3, 2.4, 2.2 |
| 5 | 4 | root | 5.8, 3.4, 5.1 | 12.4, 8.8, 11.0 |
| 1 | 0 | unprivileged | 3.9, 3.1, 3.7 | 4.2, 4.5, 4.9 |
| 1 | 4 | unprivileged | 9.4, 11.4, 12.1 | 12.1, 11.7, 11.0 |
| 5 | 4 | unprivileged | 13.4, 12.4, 12.0 | 14.5, 14.9, 15.0 |

The worst single freeze was 42 ms before and 44 ms after. Not built: waiting only for parents whose child is in another
process group. It is cheaper, but any parent may pass `WUNTRACED`.

### A concurrent `fsync` could hide a write error

Linux reports a writeback error to the descriptors that were open when the first `fsync` saw it. One opened later gets
success. The store opened a new descriptor for each `fsync`, and two batches can share a copy or a pin log, so the second could
confirm a replica that was not on disk. That needs a failing disk and a window of a few system calls.

- Concurrent syncs of one copy now share one `fsync` and its result.
- The sync of a discarded copy no longer touches its replacement, whose error it would consume.
- The pin log's descriptor is opened before the write.

The three tests in `artifact/durability_test.go` model the kernel's rule, and failed before. No real disk error was injected.

### Smaller ones

| Mismatch | Fix |
|---|---|
| The entry of a new directory needs an `fsync` of its parent. The directories of the Raft log, of keys and of a local cluster had none. | `durablefile.CreateDirectory`. The test checks the calls, not a power loss. |
| Error texts with braces went into the DAP variable `_message`. The underscore declares a text free of user data, and safe for telemetry. | Renamed; no test. |
| The raw socket treated `EINTR` as fatal, whereas `internal/poll` repeats the call. | It repeats it. Never observed; no test. |
| The guarantees said that nothing times out during a stop. A command's own timers do, and `signal(7)` lists calls that fail with `EINTR`. | Stated there. |

## Checked and found right

- **Raft.** Snapshot, hard state and entries are one synced transaction before any message; only a bare commit index is not written, as
  `MustSync` allows. A failed write ends the member. Messages are marshalled in the loop. Every `MsgSnap` is reported. A rejected
  configuration change skips `ApplyConfChange`, and the decision depends only on the log. Read contexts are unique, and a read waits for its index.
- **Starlark.** Globals are frozen before they are shared, and frozen containers count no iterators. A query does count them on mutable ones, so it
  holds the thread and waits for any long operation. The interpreter's leak of an iterator in `UNPACK` was already handled.
- **Processes.** `Pdeathsig` is set from a locked thread that outlives the child. `frozen 1` is read before a confirmation. `children` is
  trusted only after two equal listings of stopped threads. `SIGCONT` and the signals of a local cluster go through pidfds.
- **Disks.** A copy, its directory, the pin log and its directory are all synced before a confirmation. `sync_file_range` has no wait flag, so it consumes no error.
- **Go.** `RawSyscall` is used only on non-blocking sockets inside `RawConn` callbacks, always under a `tls.Conn`. A stale deferral timer only flushes early.
- **DAP.** The order of `initialized`, of responses and `stopped`; the lifetime of references; UTF-16 columns; the defaults of `disconnect`.

## Data races

None was reported by a `-race` binary with `GORACE=log_path=...`, on 4 cores:

| Run | Result |
|---|---|
| `test/dap` and `test/e2e`, before the fixes above | Passed, in 28 s and 459 s |
| `test/faults -faults 20 -parallel 1 -nodes 5 -stop-on-failure`, after them | 20 faults, 363 stops, no violation. The review's own 600 s timeout ended the trial before it had finished. |

Supervisors do not inherit `GORACE`. Their reports would go to the members' logs, which were searched only in the second run.

## Left

| Deviation | Why it stays |
|---|---|
| DAP's `variables` returns everything asked for, `evaluate` without a frame is global, and `type` needs `supportsVariableType`. The adapter returns ranges above 1,000 children, uses the focused frame, and always sends types. | No answer is wrong. |
| Raft forbids reusing a member id, and assumes that disks forget nothing. Ids derive from names. | The fence in `consensus/recovery.go` exists for this. It also relies on a `MsgForgetLeader` with a higher term raising the term, which the comments on `ForgetLeader` do not promise. |
| A `DebugFrame` must not be retained. `guard/frames.go` copies the struct and reads cells through `unsafe`. | It is the only way to the variables of a failure, and holds for the pinned version. Read it again at each upgrade. |
| With signals, a process group that becomes orphaned during a freeze gets `SIGHUP` and `SIGCONT`. | It needs a command with its own session and job control, whose leader exits just then. Not reproduced. |
| The supervisor signals the first process by pid, which it may have reaped microseconds before. | The pids would have to wrap in between. |
| After a failed `fsync` of a directory, the batch fails, but a later one trusts the next `fsync`. | Not examined for each file system. A second failure domain holds a copy. |
