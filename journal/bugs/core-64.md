# core-64: after a restart of the pool, queued builds take their workspace for lost

Ids: core-64. Tier 2. Status: fixed

**Found by** an independent model that tested the core

**Symptom** 24 builds are queued when all members are killed. The controllers and 3 of 8 nodes start at once, and the others 60 s later.
Some builds fail with "read workspace manifest: artifact is lost". With `check = False`, a program gets `None` for an intact source file.

**Cause** Queued builds are admitted once a majority of the nodes has connected, or after 15 s. That suffices for build ids, but says nothing about the holders of a workspace.

**Fix** While two or more nodes have not connected since the controller's start, the coordinator gives the main shard no owner until `CheckWorkspace` has found the manifest and every file. `ps` shows the reason.
Waiting for all nodes instead would let two retired machines block every build.

A build that starts while the holders are down for another reason, without a restart of the controllers, still fails with "lost", as the guarantees say for all copies of a synced artifact.

**Test** `TestQueuedBuildWaitsForTheHoldersOfItsWorkspace` in `test/operations`.

**Cost** While two such nodes are registered, each build repeats the workspace check of its submission; not measured.
If the holders never return, the build counts towards `--max-running-builds` until it is killed or they are removed.
