# J15: a briefly full queue of signals goes unnoticed
Ids: J15. Tier 1. Status: open (reproduced; one fix tried)

**Found by** a review of the journal, by reading. The test reproduced it in 10 of 10 runs.

**Symptom.** While the node's account is at its limit on pending signals, a signal of a command loses its sender or merges with an earlier one.

**Cause.** The kernel gives no error for that. The node reads the count at the next stop, when the queue can have room again.

**Fix.** None. The other two cases of this row are covered by [watched-commands](../watched-commands.md): a host with its own listener has all calls traced, and a terminal that is opened only for reading keeps a run out of the cache.

| Option | Result |
|---|---|
| Take every delivered signal without a sender for a shortage | Tried. It passes the test, but refuses a good program that signals a child in a nested PID namespace, since such a signal has no sender either. So would an operator's `kill` from the host. It also misses `sigwaitinfo`, `signalfd` and merged signals. |
| Read the count at each call that sends a standard signal | Not built. Another process can still fill and empty the queue during the call, and Go sends such a signal for each preemption. |

**Test.** `TestBriefLimitOnPendingSignalsIsAShortage` (internal/exec/command) is expected to fail. It lowers the limit and raises it again, instead of filling the queue of the whole account.
