# crashes-1: a local program that calls `ptrace` unannounced gets `EPERM`

Ids: crashes-1. Tier 1. Status: open (one fix tried)

**Found by** the design of [tracing on the client](../first-failure.md#tracing-on-the-client), and again by a tester with Python's `ctypes`.

**Symptom.** With a pool, a local program that calls `ptrace` by its number or from a library gets `EPERM`. `ALLSTOP_TRACE_CRASHES=0` avoids that.

**Cause.** A thread has one tracer. The client releases a process before such a call only if its program or arguments mention tracing, since only those stop at their system calls.

**Fix.** None. That entry has the options that were rejected earlier.

Stopping at the system calls of every local process passes the test. Compiling and running a program of two lines then took 373, 420 and 424 ms instead of 69, 67 and 54, alternating on a busy host.
Every local edge and test would pay that, and some would time out. A process is also released after 100,000 calls, so long tests would lose the stacks of their crashes. It was not kept.

**Test.** `TestInPlaceProgramThatCallsPtraceByItsNumber` (internal/exec/command) is expected to fail.
