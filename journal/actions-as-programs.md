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
