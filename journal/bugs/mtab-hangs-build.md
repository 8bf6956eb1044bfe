# mtab-hangs-build: a command that reads `/etc/mtab` hangs the build

Ids: mtab-hangs-build. Tier 2. Status: fixed

**Found by** a tester of 6d2c6a85.

**Symptom** A test, `--remote` program or action that used a link into `/proc/self` waited for minutes, while the client used a whole core.

**Cause** The client followed the link into its own `/proc`, and hashed the neighbors of the target, to send them in advance. One is `pagemap`, which has the size 0 and 256 GiB of content. Another is `environ`.

**Fix** The client withholds every regular file below `/proc`. A command never needs one, since it has the node's. No file is hashed beyond its size.

**Test** `TestLinkIntoProcLeadsToThatOfTheCommand`.

**Cost** None.
