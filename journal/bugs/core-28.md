# core-28: a kill during the replacement of a backup lost log lines
Ids: core-28. Tier 1. Status: fixed

**Found by** an independent model that tested the core. [partitions-2](partitions-2.md) has the symptom, cause, fix and tests: the owner now answers from memory, whether or not its log is active.
