# V3: a report mixes two runs of a test

Ids: V3. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom** A test aborted on a node, and at another line on the client. "failed on (client)" had the node's error and line.

**Cause** The error was taken from the node's run, because only a node keeps core files, while the location is that of the thread's last command.

**Fix** The error has the client's output. If the node's differs, it follows under a line that names the node, and says that the stacks and files are that run's. Each native stack of that run is labelled "in the earlier run on" its node, in `inspect`, the HTML report and debuggers. The client's stack does not replace it, because only the node has the core file and the directory for every user.

**Test** `TestErrorOfATestTellsItsTwoFailedRunsApart`. `TestStackOfAnEarlierRunNamesThatRun` replaces an expected failure that accepted only the client's stack or the node as the location.

**Cost** None.
