# One test for every set of holders

**Rule.** `membership.Census.CanSurviveFailures` says whether a set of holders survives every failure that the pool tolerates. Syncs, outputs, content that a thread has read, event logs, repair, `drain` and `SIGTERM` ask it, and `nodes` reports from the same census.

## Problem

The rule for zones and spot nodes was shared, but each user added its own number of copies and its own way out. Outputs and read content had two copies, a drain needed any two nodes, and a log accepted whatever risk three unimpaired backups left.
Testers showed six ways in which a failure that `nodes` tolerated lost data or failed a build, and a scale-down that lost synced artifacts without a fault.

## Decisions

The rejected options were not built.

| Question | Chosen | Rejected |
|---|---|---|
| Outputs | As many copies as a sync, without `fsync`. If they do not fit, two on any nodes, and a retry every 30 s. A node that must refuse a second copy passes on or drops third ones. | Two copies and a weaker claim. Three without the last resort: a build would fail at a third of the disks, not at half. |
| A log that no three backups protect | Four backups, a write quorum of three and a read quorum of two. Two outside the zone and two regular nodes always fit into four. | No shards on such nodes: labels can require them. A write quorum of two: the read quorum of three would need five backups. |
| What a leaving node sends first | One copy of each synced or backed-up artifact, to the node that ranks first among those that stay. That node usually has it already, and otherwise restores the rest itself. | Sorting repair's requests: each leaving holder would still send three copies of everything, and a round waits for its slowest node. |
| Nodes that leave together | Each refuses copies before it asks for confirmations, and counts only new ones. That needs no controller. | Letting the controllers admit one holder at a time: they do not know the holders, and machines do not wait. |
| Last copies remain at the timeout | Exit with code 3. | Staying: the service manager kills the agent a few seconds later. |
| No node that stays answers | Exit with 0, as the shutdown of a pool always has. A node that is cut off from everything cannot tell that apart. | Code 3 unless a controller confirms the shutdown. That was built, and failed the tests that stop the controllers first. |

## Cost

Five nodes on four cores of a host with a load average of 125 to 190, so the figures are noisy. Milliseconds on the build clock, three alternating runs each. Separate machines were not measured.

| Program | e8326789 | Three copies | Ratio of medians |
|---|---|---|---|
| 100 commands in turn, 10 kB each | 2465, 3085, 2799 | 3465, 2535, 2594 | 0.93 |
| 3 commands in turn, 32 MiB of `/dev/urandom` each | 1769, 1941, 1820 | 2702, 2491, 2131 | 1.37 |

Outputs take 1.5 times the disk space of two copies until their build ends. The first version let third copies [fail a write](bugs/third-copies-fail-sync.md).

## Tests

`membershiptest` draws pools with zones, spot nodes, impairments and drains, and lists the failures that the manual tolerates without asking the product's rule.
The planner must keep every log readable after each of them in 1,500 pools, and real stores must keep a copy in 12 pools, also after a drain.

## A log without an owner

While all nodes with its labels are down, a log has one holder fewer, and [did not survive what `nodes` reported](bugs/ownerless-log-fails-with-two-nodes.md).

| Option | Verdict |
|---|---|
| Four backups with the usual quorums | Rejected by reasoning. With four nodes in service the copying node must be its own backup, and every zone and the spot nodes may have only two of the four. |
| Three backups that all confirm the copy, and a read quorum of one | Chosen. No thread waits for such a log, so the larger write quorum costs nothing. One backup outside each failure domain suffices. |
| Choosing those backups as for an owner, for each possible copying node | Built first. That ranking avoids the domains of the owner, which keeps no copy here, and failed the sixth generated pool. |
