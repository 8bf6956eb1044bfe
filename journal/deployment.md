# Deployment

## Problem

An operator must be able to set up a pool from `docs/deployment.md` alone. The tests start daemons on one host, as one
account, so they cannot show that.

## Method

A script took the shell blocks from the page and ran them on a workstation, four controllers and three nodes, each with its own
network, mount and process namespace, joined by a bridge. It then replaced a controller, and restarted every member
under a running build. systemd did not run: a stand-in for `systemctl` applied each unit's command line, account, state
directory, capability bounding set and `NoNewPrivileges`. The other directives, `Delegate` among them, were checked only by
`systemd-analyze verify`.

## What it and the operations tests found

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
