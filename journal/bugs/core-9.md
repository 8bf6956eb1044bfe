# core-9: a command timed out for time in which a breakpoint had frozen it

Ids: core-9. Tier 1. Status: fixed

**Found by** an independent model that tested stops, messages and logs.

**Symptom.** A hit during a failover froze one node for 1.6 s before the others. At the resume its command timed out.

**Cause.** The node's clock jumped to that of the others, past its timeouts.

**Fix.** When a stopped clock starts at a later reading, the timeouts of commands and receives move by the same amount. Deadlines of sleeps do not.

**Test.** `TestTimeThatAStoppedClockSkipsUsesNoTimeout`.

**Cost.** Each resume visits a node's alarms once.
