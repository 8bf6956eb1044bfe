# clients-25: reading a file changed its directory's time for a test

Ids: clients-25. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** After `cat data/file`, a test on a node saw the present as the time of `data`.

**Cause** `separateFile` renames a copy into the directory.

**Fix** It restores the time.

**Test** `TestReadingAFileKeepsTheTimeOfItsDirectory` in `test/suites`.
