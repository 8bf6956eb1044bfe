# retry-loses-lines-after-later-checkpoint: a retry lost the lines of later checkpoints

Ids: retry-loses-lines-after-later-checkpoint. Tier 1. Status: fixed

**Found by** a tester of 59494dbc.

**Symptom.** Attempt 1 printed "download failed" four times for one package. Attempt 2 printed it once for each of three packages, and the log lacked the last two.

**Cause.** A checkpoint kept the unrepeated lines of each site that had repeated one, so the surplus stood for the lines of any later checkpoint.

**Fix.** A checkpoint keeps earlier lines only until the attempt prints a new one.

**Test.** `TestRetryPrintsTheLinesOfLaterCheckpoints`.

**Cost.** A retry that saves an earlier checkpoint and also prints a new line now repeats the lines that follow, as the manual allows.
