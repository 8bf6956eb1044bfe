# J28: the crash of a sole controller lost an audit record

Tier 1. Status: fixed

**Found by** [K18](K18.md).

**Symptom.** A confirmed step, resume, pause or change of breakpoints could lack its record. Not reproduced on processes.

**Cause.** A session's record was only passed to the memory of a majority, which was that controller alone.

**Fix.** A sole controller waits for its disk. A crash can still leave the record of an action that did not happen, since the record must precede the action.

**Test.** `TestSoleControllerCommitsARecordBeforeASessionActs` (internal/control/controller).

**Cost.** One `fsync` before each such call, in a pool of one controller.
