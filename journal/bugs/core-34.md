# core-34: after one crash, save_checkpoint or continue_as fails a good build with a divergence, for an output that is never used again

Ids: core-34. Tier 2. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** After a crash, `save_checkpoint` or `continue_as` failed with a divergence error if the thread had sent the content of a lost output that is not reproducible.

**Cause.** A checkpoint went back to the command of every lost private output, because the thread cannot do so afterwards. The repeated send then differed.

**Fix.** `continue_as` goes back only for an output among its arguments, since it can use no other. Neither call goes back to, or beyond, a command of whose lost outputs
the thread has sent the digest or the content (`rewindBeforeCheckpoint`). threads-1 and threads-3 have narrowed both rules.

**Rejected on paper.** Never going back past a send. A thread that has sent an unrelated message would then lose an output that it uses after the checkpoint.

The history does not show whether another sent value, such as stdout, depends on the command. The thread then goes back, and the rewind is undone if it diverges ([core-50](core-50.md)).

**Test.** `TestLiveThreadLosesAnOutputAfterASend` (test/recovery). Three cases failed before the first fix, and "checkpoint after stdout" and three more before the second.

**Cost.** A checkpoint reads the history once more for each output that is lost for good.
It tries one rewind for each command with such an output, so n of them can cost n(n+1)/2 runs of commands.
The test for sent content is a substring search, so very short content can match by chance. The output is then reported lost at its next use.
