# Deployment

## Problem

An operator must be able to set up a pool from `docs/deployment.md` alone. The tests start daemons on one host, as one
account, so they cannot show that.

## Method

A script took the shell blocks from the page and ran them on a workstation, four controllers and three nodes, each with its own
network, mount and process namespace, joined by a bridge. It then replaced a controller, and restarted every member
under a running build. A stand-in replaced `systemctl` in that run.

The units then ran under systemd 252 on seven emulated Debian 12 machines (Linux 6.1, cgroup v2, 1 GiB, no swap), set up
from the release archive with the same blocks. Neither the page nor the units needed a change.

| Check | Result |
|---|---|
| Sandboxing | The controller ran without capabilities on a read-only root. A command ran as `allstop-command` in a child cgroup of the service, and could not read the node's key. |
| `pause`, `daemon-reload`, `resume` | The commands' cgroups stayed frozen until the resume. |
| `restart` and `kill -s KILL` of a node and of the coordinator under a build; `stop` and `kill -s KILL` of a node under a stopped build | Right results, and no process left. `stop` took under 2 s. |
| Reboot of all members | The services returned, an earlier output was readable, and a new build succeeded. |
| Reboot of one node under a build | The build succeeded. The emulated network carried nothing between any members for the two minutes until that node was back; the build ended a second later. |
| A command that allocates without bound | Its machine stopped responding, as did the next one that the thread moved to, and neither console showed an OOM kill. The unit sets no memory limit. `OOMPolicy` is therefore untested. On a real machine with 8 GiB and no swap, without systemd, the kernel killed the command after 29 s and 6 s, and the build got exit code 137. Commands now have the highest `oom_score_adj`, which those two runs included. |

## What the first run and the operations tests found

| Finding | Change |
|---|---|
| Restarting one node failed a build with exit code 137 on another, 0.3 s later. The hosts shared a cgroup and had the same data path, from which an agent derived the names of the stale cgroups that it destroys. With different paths the build passed. | The names also depend on the node's name. |
| `run` on a pool without two nodes printed nothing, for ever. | It says what it waits for after 2 s. |
| A drain with one other node in service said only that it was copying artifacts. | It says that it needs two. |
| A node with `--listen :7400` would have advertised the wildcard address (found by reading). | It refuses to start without `--advertise`. |

## A static binary

With cgo enabled, `net` and `os/user` link against the C library, and a module cannot set build tags or `CGO_ENABLED` for its
users. Dropping `os/user` would not help while `net` remains. A cgo file with `-static` was not tried: it would make `go install` depend on a static
C library, which many systems lack. The page therefore says `CGO_ENABLED=0 go install`.

## Details beyond the manual

**Labels for other systems.** A label such as `os=windows` only stands in for another system, for example on a machine with a cross-compiler.

**Log messages.**

| `msg` | Meaning |
|---|---|
| `node health changed` | A node is `unreachable` after 2 s of silence, and `dead` after 4 s. |
| `exiting without a complete handover` | A node that got `SIGTERM` could not give all its work away. |
| `shard reassigned`, `recovered a shard`, `shard handover planned` | Threads got another node or other backups. |
| `coordinator started` | This controller took a build; after a failover `term` is above 1. |
| `refused node session`, `cannot join the pool` | A node has another pool's directory or history, or the name of a running agent. |
| `connection refused` | A peer had a bad certificate, role or protocol version. |
