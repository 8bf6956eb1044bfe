# core-15: after a missed stop a node's sleeps stood still for as long as that stop

Ids: core-15. Tier 2. Status: impossible to fix (for a thread that read the clock during the missed stop, `get_time_ms` stands still until the build clock has caught up)

**Found by** an independent model that tested stops, messages and logs.

**Symptom.** After a node had missed 30 s of a stop, `sleep_ms(200)` took 30 s there.

**Cause.** A clock that was ahead waited for the others.

**Fix.** When it learns of the stop or the resume, the node sets its clock back. Sleeps and timeouts that began during the lead count from the build's reading, and deadlines stay. A thread's `get_time_ms` never decreases, also after a move or recovery.

**What is left, and why.** The thread has read a time that is ahead of the build clock. Its readings cannot both never decrease, advance at the full rate, and agree with those of other threads again, unless all other clocks jump forward.
A reduced rate would only trade equal readings for a longer disagreement. It was not attempted.

A node also misses a stop if the coordinator fails while it sends the directives. If at least half of the nodes have stopped, the successor takes their reading and sets back the others; with exactly half, it took that of the running nodes before the fix of core-56.
It cannot tell this from a partial stop that was published but not yet saved, in which the clock must not advance. The case "a node missed an unsaved stop" of `TestSuccessorIgnoresTheClocksOfLateNodes` shows the choice. It has not been reproduced on real processes.

**Test.** `TestSleepsContinueAfterAMissedStop`. What is left: `TestTimeNeverDecreasesForAThreadThatRanThroughAStop`.

**Cost.** The times of that node's log lines can go back. Advancing all other clocks instead was rejected, since every thread would see the time of the stop.

**Still open.** Two clocks do not change it: the thread has already seen the reading that leads.

**Closed.** Impossible: [a missed stop looks like an outage of the controllers](../group-remainders.md#two-cases-that-cannot-be-decided).
The argument was checked by an independent model.
