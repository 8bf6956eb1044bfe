# core-27: a recovery changed a receive result and a time that a thread had printed

Ids: core-27. Tier 1. Status: fixed

**Found by** an independent model that tested stops, messages and logs.

**Symptom.** After one crash the log had `timeout at 193 ms` and `answer at 4545 ms` from one `print`.

**Cause.** A recovered thread went back to any command whose output was lost, and kept its inputs only up to its last send, spawn or cancel.

**Fix.** The replay goes back at once only if no input, hit or inspection follows the command. Otherwise the output is regenerated when it is used. If that gives another digest, the thread goes back and gets its earlier inputs up to its last printed line, hit or inspection (`ThreadImage.shown_offset`).

**Test.** `TestLostOutputChangesNoPrintedInput` and `TestEveryRewindKeepsAnInspectedInput`.

**Cost.** Such a command that is not deterministic runs three times instead of twice. If its new output makes the thread receive differently before that line, the rewind is undone (core-50). Removing the immediate rewind altogether was tried first; `TestLostArtifacts` then counted a needless run.
