# operator-46: a restore into a controller that was added after the backup never completed

Ids: operator-46. Tier 2. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom** With a backup of the pool c1, c2, c3 in the directory of c4, the other three answered 503 "waiting for a majority" for ever.

**Cause** The empty voters learned the configuration from c4, and completed their recovery with each other. None had a log, and c4 could not lead.

**Fix** Recovery waits while all voters are empty. c4 then sends its snapshot and entries in one message to the first voter, which stores them as a copied file.
The rest is an ordinary restore. The original directory of a removed controller is not sent, since no operator has chosen that state; `/healthz` of the voters then asks for a restore.
Raft's own snapshot and append messages were rejected, because an election between them would lose the end of the log.

**Test** `TestRestoreIntoAControllerThatWasAddedAfterTheBackup` in `test/operations`.

**Cost** One more kind of request between controllers.
