# wait-any-hangs-beside-moving-thread: `wait_any_thread` hung beside a thread that waited to move (core-37)

Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** One thread waited for a large node that was down, and another had ended. `wait_any_thread` on both never returned.

**Cause.** It waits for an answer about each thread unless that thread's first shard has never had an owner. The watch had followed the thread to such a shard.

**Fix.** A shard that forwards a watch tells the watcher where it went, and the coordinator is asked again about a shard that is newer than its last answer.

**Test.** `TestWaitAnyIgnoresAThreadThatMovesToANodeThatIsDown` (test/recovery).

**Cost.** One more envelope for each watch of a thread that has moved.
