# What decides that hits share a stop

**Problem** On a host that also ran other tests, five storms of messages took eight epochs, with the hits 166, 34, 183, 17, 32, 168, 200 and 200. The test allowed seven.

**Cause** The splits are multiples of one node's 17 threads. Twelve busy loops beside the pool, at a load average of 160 on 32 cores, split none of 180 storms.
Stopping a random daemon for 10 to 250 ms, 20 times a second, gave the same pattern, as in `183 17` and `166 34`. Of those 22 splits in 240 storms, 18 were partial stops: a node had not answered within the 230 ms.
The other four were sleeps on a node that had resumed late. No rule can cover a node that is silent for longer than a stop may take.
The failed run recorded no timing, so that it had this cause is an inference. My guesses, a marker that overtakes its messages and the second backup, are both repaired by a delivery round.

Reading the code showed two more ways for a slow host to split a storm, well within the budget:

- A turn was two yields of the interpreter, and those come after 1 ms on the clock. A stall of that length could end a turn after 500 instructions.
- Each phase had 50 ms of [run time](coalescing.md#one-timeout-did-two-jobs), to which ten gaps of 5 ms added up.

**Rule** A turn is 16,384 steps of the interpreter, and a phase ends after two million, where a wait or a send counts as 128. Time matters only at the timeouts of 150 and 230 ms, and in the 60 ms for rounds through other code.
A stop that reaches a timeout or the budget of work says so in `coalescingLimit`, as does one that meets a late clock or a moving thread.

| Option | Verdict |
|---|---|
| Allow more epochs in the test | It would fail again on a slower host, and pass a defect that splits a third of all storms. |
| No bound on the work, only the timeout | Each stop beside two threads that answer each other would take 150 ms. |
| Count steps, and name the limit | **Chosen** |

## Tests

| Test | Before | Now |
|---|---|---|
| `TestStorms`, `TestCongestedStorms`, `TestStormsWhileBackupsFail`, `TestStormsWhileRoutersFail` | Two splits were allowed, for any cause | Still at most two, and none without a cause. A timeout must really have passed. |
| `TestStormThatATreeWakesIsOneEpoch`, `TestPassesOfAStormHitInOneEpoch` | One of five builds, and half of the storms, had to be whole | The same, and each split needs a cause. For the tree that replaces the check of 230 ms, since coalescing has its own timeout. |
| `TestMessageStormIsExactlyOneEpochInEveryOrder` | | 200 threads on 150 simulated nodes, with any part of the messages late |
| `TestSlowThreadsKeepTheirTurnsUntilTheTimeout` | Ten gaps ended the phase | In virtual time |

How often a busy pool splits a storm is a figure of `bench storms`.

## Review by an independent model

This concerns a first version, which had dropped the bounds on the number of splits. Its checks were stricter for a split without a cause, of which two were allowed, and **looser for the number of splits**. They were not as strict in every respect:

- `RequireSplitCause` takes `clock` and `recovery` on the product's word, and accepts any partial stop. For `time` it checks that the timeout has passed, but not that the host was the reason.
- One whole storm suffices. `TestPassesOfAStormHitInOneEpoch` required more than half, and the tests under faults at most two more epochs than storms. A defect that loses markers in a router's failure, so that most stops there wait for their timeout and split, now passes.
- `TestStormThatATreeWakesIsOneEpoch` gave up after five builds. It and the other loops now have no bound, so a defect that always names a limit fails only by a timeout of the test.

`TestStormThatATreeWakesIsOneEpoch` is [again that of 814fc310](group-checks.md), and allows no split.

**All those bounds are restored, and the loops are gone.** No bound holds on a host that stalls, so CI runs these tests in a pass of their own.
The other assertions about faults and stops that changed at the same time are as strict, or follow a changed rule. The fault suite and the models did not change, and the simulation only waits for a node that has left.
