# A repeated call is identified by its site and occurrence

**Rule.** A call of a new attempt repeats the earlier one with the same checkpoint, site and occurrence. The site is the function, line and column of every frame.

## Problem

A retry searched the earlier steps for the next one of the same kind. One omitted poll gave its timeout to another receive ([threads-33](bugs/threads-33.md)),
the search for a `math` result ended after 256 steps ([core-60](bugs/core-60.md)), and a line was identified by its text alone ([storage-7](bugs/storage-7.md)). Four functions searched, each with its own exceptions. `MatchCall` replaces them.

## Decisions

| Question | Choice | Rejected on paper, and why |
|---|---|---|
| From where occurrences count | The last effect or received message, whose position since the checkpoint is fixed | From the checkpoint: a polling loop that is shorter in one iteration would hand its timeouts to the next. |
| Sends, spawns and cancels | By position and content | Also by site: other threads cannot tell, so it would only fail programs that work. |
| Received messages | In order, to the next receive that repeats no timeout | Only to the same site: a retry that polls on another line would never get its message. |
| A poll that no earlier attempt made, before an effect that is yet to be repeated | It times out while the thread has no message, and otherwise diverges. | Always divergence, as before: a longer wait for a service would fail. Always a timeout, which was built first: a loop that polls for that message hangs, and it looks like a finite loop at each poll. |
| `math` | Function and arguments stand for the site | One result for all equal calls: a thread that has moved can have two. |
| A restart before all effects were repeated | The same redo steps again | Merging with the history, which drops the calls that this attempt has omitted. |

The index of the inputs between two effects takes 24 bytes for each. A step with a site takes 9 more bytes of history.
500,000 calls of `get_time_ms` took 1970, 2339, 2243, 2436 and 2238 ms, against 1695, 2038, 2127, 1996 and 1954 ms at 814fc310, alternately on a busy host.

A fresh `get_time_ms` returns the present, so a repeated one after it can return less.

## Lines

The first version dropped all earlier lines at a new checkpoint. A loop that saves checkpoints by elapsed time then printed five of its six lines twice, which was the original form of storage-7.
Keeping them all omits a later warning from the same site. So a checkpoint keeps the earlier lines of those sites at which the attempt has repeated a line since its previous checkpoint.
Otherwise the safe side is to print. Three tests expected one line where a retry now prints two: from another caller, after a `continue_as` that changes the stack, and at another site after an added checkpoint. The first two were deleted, and the third lost its checkpoint.

That rule [lost lines](bugs/retry-loses-lines-after-later-checkpoint.md) and [repeated others](bugs/retry-prints-lines-twice.md), and was replaced. Within one checkpoint, lines still match by site and text.
Beyond that, a line matches only while the attempt has printed nothing new, and only the next earlier line with its text [from the same `print`](bugs/retry-omits-line-of-other-call-stack.md), so the log has the attempt's own lines in order. Across a checkpoint, the attempt must also have repeated a line from the call stack of that earlier one.
Of the two deleted tests, that for `continue_as` passes again, and [the other](bugs/threads-7.md) only without its checkpoints. Text alone was rejected, because it omits the same lines as the rule by site did.

## Tests

| Bug | End | Test |
|---|---|---|
| threads-33 | Fixed | `TestRetryMayOmitAPollBeforeAnotherInput`, `TestRetryMayAddPollsAndTimeReadings` (`test/recovery`) |
| core-60 | Fixed | `TestNumberIsRepeatedAfterManyOmittedCalls` (`internal/threads/shard`) |
| storage-7 | Fixed | `TestRetryPrintsALineWhoseTextAnEarlierAttemptHasPrintedElsewhere`, `TestRetryPrintsALineThatAnEarlierAttemptHasPrintedInAnotherIteration` (`test/recovery`) |

`TestCallGetsOnlyTheResultOfItsSiteAndOccurrence` compares random attempts with a model. The simulation's tasks add and omit polls and time readings in each attempt, and pass other times to a child.
The mutant `call-ignores-site` fails seeds 1 and 2, in schedules 15 and 13. `call-ignores-occurrence` first passed 200 schedules, because consecutive times were equal. With a sleep between them it fails in schedules 18 and 4.

## Details beyond the manual

**Retries.** Only a retry does. It cuts the history at the checkpoint, and keeps the removed effects, with the inputs that led to them, as **redo steps**.
`MatchCall` in `threads/shard` then classifies each call: a **repeat** gets the earlier result and has no effect, a **fresh** call runs, and one that has **diverged** fails the thread.

**What a new attempt gets.**

- A call with the same call stack, and the same count of such calls since the last message or effect, gets the same time, node or timeout of `receive_message`, and a command the same `cached`, `reason` and `tools`. A `math` call is identified by its arguments instead. The attempt may add or omit any of these calls.
