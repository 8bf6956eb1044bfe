# core-35: one crash replaced a synced and printed output

Ids: core-35. Tier 1. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** The log had two digests from one `print`, because an earlier output that was never used again was lost.

**Cause.** A recovered thread went back at once to a command with a lost output, although a later command's result had been exposed.

**Fix.** `HasInputSince` counts a sync, a print after a later command, and an inspection. The lost output is then regenerated when it is used. If that gives another digest, the thread still goes back.

**Test.** `TestExposedCommandResultIsAnInput`.

**Cost.** Such a command that is not deterministic runs three times instead of twice.
