# An action is an arbitrary program

## Problem

Actions of the Remote Execution API ran as Ninja's compilers do: with a marker in `PATH`, default variables, the node's uid, inputs that are hard links, and an end that waits for their pipes.
A tester of e8326789 found a dozen differences from local Bazel, of which `PATH` and the umask reached outputs.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A check of the outputs for each difference | That is what `PATH` had. It finds no compressed or hashed value. |
| The whole sandbox of tests | It refuses a listing of `/proc`, which the wrapper of every Bazel test makes with `ps`. The agent would also answer each `stat` and `fstat` of each compilation. |
| `ActionOptions`: the variables, ids, copies and checks of a test, without its filter and translated statuses | Chosen |

An action therefore has the node's inode and device numbers, and its network.

## With a platform property

A refusal means "run it on the client", which a property forbids, so every refusal was a failed build. A node now waives those that only make it equal to the client:
`/dev/shm`, System V objects, owners, equal headers, a long output. Those that protect a user's files remain.

## The host name

An action sees its user's host name, and the key leaves that out, as Bazel's own does. With it, machines of a CI fleet would share no result.

## Cost

Four libraries of Abseil (2617970, 88 actions) with Bazel 7, on three nodes that shared four cores of a host with a load average of 50 to 225. e8326789 and the new code ran alternately, each on a new pool.

| Build | e8326789, in s | New, in s |
|---|---|---|
| Cold | 89.1, 52.7, 49.7 | 70.0, 56.0, 53.3 |
| After `bazel clean` | 9.7, 6.7, 9.8 | 9.1, 8.9, 3.3 |

The first cold pair ran beside a compilation. The other two suggest a cost of about 7%, which is within this host's noise.
In every run all 88 actions ran on the pool or were hits, and all 69 objects and libraries equalled those of a local build.
