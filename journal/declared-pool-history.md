# A pool's history is declared

## Problem

A restore was inferred from the inode of `raft.db`, the pool of a directory from the times in its traces and its node's name, and the
next build id from a majority of the nodes or a timeout of 15 s. The restart of a node counted as consent to delete synced artifacts.
Each inference had counterexamples.

## Rule

Where only an operator can know, a member refuses and names the command. `poolhistory.AdmitNode` is the one decision, on nodes and controllers.

- `allstop controller restore` begins a generation. A node deletes lost builds only for a later generation than its own, or after `allstop node adopt`.
- A directory without a history needs its stored pool id, a trace segment that the pool's records list, or `allstop node adopt`. `cluster up` adopts its own directories of releases that recorded no pool.
- Every restart of all controllers continues build ids from the Unix time in milliseconds.
- One node that has seen a later state stops the controllers, while they have accepted no build since. After that only the node is refused, so one stale disk cannot stop a working pool.

## Options

| Option | Result |
|---|---|
| A `--restore` flag | Rejected: left in a unit file, it would declare every later rollback. The command writes a file that the daemon removes. |
| Skip ids only at a declared restore | Rejected: it keeps ids short, but the rollback of all disks repeats them. The price of the choice is 13 digits after a restart of a whole pool, a local cluster included. |
| Unix time in seconds | Rejected: 100 builds in 5 s and then a rollback would repeat ids. |
| Count generations | Rejected: two restores of one backup get the same count. |
| Require `adopt` for every directory of an early release | Rejected: a listed digest is proof, and spares most upgrades the step. |
| The pool id in certificates, or stored by a client at first contact | Not built. Credentials are issued before the pool exists, and stay valid when it is created anew, which either would break. A revoked controller also knows the id. |

These were decided by reasoning, not by measurement. `poolstate/released_log.go` remains because the log of 814fc310 does not record the ids that it allocated.

## Rows

| Row | End | Test |
|---|---|---|
| operator-11 | Fixed | `TestReleasedNodeDirectoryWithoutTracesThatIsReplacedDuringTheUpgradeIsRefused` |
| pool-4 | Fixed | `TestFileSystemRollbackWithoutAnyInformedNodeReusesNoID` |
| operator-21 | Impossible | `TestFirstControllerWithAnOldDiskAcceptsNoBuildAlone` shows the safe side |
| operator-22 | Impossible | `TestClientRefusesARevokedControllerAtItsOnlyAddress`, an expected failure |

**operator-21.** In one run a pool of one stops, and its controller starts while the nodes are down. In the other the pool grows after that stop, all members stop, and
the controller starts with the disk, flags and credentials of the stop. Its inputs are equal, and the first run must need no operator. It therefore answers reads, but accepts no build before a registered node has joined.

**operator-22.** In one run `c1` is created anew as a pool of one, with the credentials that it and its users had. In the other, controllers that neither it nor the client names have revoked it first.
The client's file and every message are equal. The only safe side is to refuse every pool of one, unless credentials cease to be valid for a new pool.

## Slow lookups and blocked members

The timeouts of 2.5 s for a connection and 3 s for a request included the name lookup, which takes 5 s if the first name server is silent. A lookup now has only the system's timeouts, outlasts its dial, and serves later dials until another succeeds.

A daemon wrote its log under locks, so a full pipe blocked a controller while its Raft member went on. The log now has a bounded queue. A controller whose reconciliation is blocked for 10 s also reports that it is not ready (`TestBlockedLeaderLosesItsBuilds`).
The event loops of single builds are not probed: one such build would then take down each controller in turn.

## Details beyond the manual

**A node's data directory.** That of an earlier `--bootstrap` counts as another pool's. A node refuses a directory that no node has used if it has files in `artifacts`, `cache`, `commands`, `logs` or `views`. `cluster up` adopts directories only when it first upgrades a whole cluster of a release before 814fc310.

**An undeclared rollback.** Without that declaration, a node that has seen a later state refuses the controllers and deletes nothing. Requests then fail with that reason, unless the pool has accepted a build in the meantime.
Give the controllers their newest directories, or stop them and declare the restore.
A running node learns of each change with the next heartbeat. If a rollback loses only changes from after the last one, the builds continue, and their logs say how many lines are missing.

After any restart of a majority of the controllers, build ids continue from the Unix time in milliseconds, so no rollback repeats an id unless the clock goes back too.
