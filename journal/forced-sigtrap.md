# The forced SIGTRAP

**Problem** The kernel forces the signal of `int3` and of a single step. If the thread blocks or ignores `SIGTRAP`, the kernel unblocks it and resets its handler before
the tracer hears of the trap, and keeps no record of either. Every process of a debugged build has internal traps, so `dlopen` or `prctl` in a thread with all signals
blocked changed the program. A blocked `SIGTRAP` that was already pending also hid the trap, and the thread went on in the middle of an instruction.

**Rule** While a process has traps, the follower sees every change of the mask and the action before user code runs again, and restores both after each trap.

## How to see the changes

| Option | Verdict |
|---|---|
| Infer the state after the trap | Impossible with the default action: blocked and unblocked end in the same state. |
| Another kind of trap | Every one-byte instruction and debug register forces its signal. A jump needs five bytes and memory for its stub. |
| Stop at every system call | Exact, but adds two stops, 70 to 200 µs here, to each call of each process. Not built. |
| A seccomp filter | It cannot be removed, so after a detach the calls would fail with `ENOSYS`. |
| Hooks on `sigprocmask` and `sigaction` | Misses the raw calls within the C library, in sanitizers and through `syscall`. |
| **Traps at the `syscall` instructions that can make these calls** | Chosen. The locator decodes each function with such bytes, and follows constants backwards to the call's number. |

Entering a handler changes the mask too. There, and at the entry of such a call, `PTRACE_INTERRUPT` gives one more stop before user code, at which the kernel tells the mask.
The action is read and restored by a call of `rt_sigaction` that the thread makes in the vDSO. Only a process that handles or ignores `SIGTRAP` needs that.

The action is shared, so a delivery of the program's own `SIGTRAP`, and the calls that read or inherit it, run while the other threads are stopped.
So does the restoration of `SIG_IGN`, which would otherwise discard another thread's pending trap. At first every restoration did, which made the creation of threads quadratic.

A handled signal cost five stops, which starved a program with a 4 kHz timer. It now costs [two or three](bugs/breakpoint-starves-timer-program.md). Dropping or delaying ticks would guarantee progress, but
the tracer cannot tell a periodic timer from one that its handler sets again, and a delayed `SIGALRM` can arrive after its handler is gone. Neither was built.

## Wrong guesses

- An interruption at the entry of `clone` makes it restart for ever. Those calls stop at their exit instead.
- A mask that is read between a trap and its signal is already damaged. That happened once in four runs, when a breakpoint was removed and set again.

## Cost and limits

On 8 shared cores, alternating, a small C++ command took 10.2 and 8.2 ms with a breakpoint before, and 11.5 and 9.9 ms after; 4.7 ms without one. A false condition did not change.
The search runs once for each file, machine and build. On the busy machine it took 0.15 s for the C library, which has 26 sites, and 0.74 s for `cc1plus`, which has none.
A wrapper whose number is an argument, such as `syscall`, stops at each call. Code with neither call frame information nor a symbol, such as a JIT compiler's, is not searched.

| Row | End | Test |
|---|---|---|
| native-1 | Fixed | `TestTrapsKeepTheMaskAndTheActionOfSIGTRAP`, of which all six cases failed before |
