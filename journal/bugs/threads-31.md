# threads-31: after one crash, a thread receives its printed messages again at other polls

Ids: threads-31. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A thread reads one output of a command, polls and prints each result, and reads the other output. After a crash, the log shows each message twice, and the result contradicts the first lines.

**Cause.** The fix of [threads-26](threads-26.md) took every timed-out receive after the call that found the loss for an omitted one, and discarded all remaining inputs. `IsLossCall` also matches earlier calls, so this affected true repetitions.

**Fix.** The step of a timed-out receive stores a hash of its stack and timeout, and a receive with the same hash repeats it. Another receive commits the rewind only if no message, `wait_any_thread` result or effect is left to repeat, and diverges otherwise.

**Test.** `TestPollsAfterAnEarlierReadRepeatTheirResults` (test/recovery).

**Cost.** Each receive that times out reads the stack and adds 8 bytes to the history. A step without the hash answers any receive with a timeout, as in earlier releases.
