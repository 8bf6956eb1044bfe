# core-2: wait_any_thread returned a thread that ended later than another
Ids: core-2, programs-4. Tier 1. Status: fixed

**Found by** independent models that tested the core and build programs.

**Symptom.** A caller that was not the parent got the thread on its own node, or the first in its argument, instead of the one that had ended first.

**Cause.** Results were ordered by their arrival in the caller's shard, and a local one won before the other shards had answered.

**Fix.** A result has the build clock of its end, which orders the ended threads. A shard answers a watch of a running thread with a confirmation, and the call returns only once every watch has an answer.

**Test.** `TestWaitAnyReturnsTheFirstEndedThreadOnEveryNode` (test/programs).

**Cost.** One more envelope for each watch of a running thread; a parent needs no watch. A caller that is not the parent waits for one round trip, and for the recovery of a shard that holds one of the threads.

As with a message, a waiting caller learns of an end when the result arrives; a slow link delays it like a slow node.
