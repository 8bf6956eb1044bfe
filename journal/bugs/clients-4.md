# clients-4: `/sys` was empty on a node, and the client accepted that

Ids: clients-4. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** A test that probed `/sys` found nothing and was skipped, with exit code 0.

**Cause** `/sys` was a reserved empty directory, whose lookups were neither recorded nor verified.

**Fix** `/sys` is the client's, like any other path. Its directories and links are facts. Its files and listings are withheld, so the command runs on the client, except for six files that language runtimes read. Those are read again for each verification.

**Test** `TestSysIsThatOfTheClient` in `test/userfiles`. Another test required that `ls /sys` prints nothing; that part is gone.

**Cost** A command that reads another file of `/sys` runs on the client.
