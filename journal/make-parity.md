# Make: tokens, input and endings

## Tokens

A call lent its token while it waited for the pool, and then waited for a token without a limit. That hung whenever all holders waited for that call: for its lock, or as a Make in `$(shell)`.

| Option | Result |
|---|---|
| Never wait, and repay later | Free of hangs, but a pool of 500 slots would release 500 recipes such as `cc -o t t.c && ./t` onto the client at once, against the manual. Not built. |
| Lend only if the call ends its recipe | Automake and libtool always continue after the compiler, so they would lose the pool's width. Not built. |
| A semaphore of the returned jobs | Hangs again if a returned job needs the lock of one that waits to return. Not built. |
| Detect `flock` and `$(shell)` | Misses a lock that is polled with `mkdir`, as in Automake's `compile`. Not built. |
| Wait as a throttle only | Chosen. After 20 ms without a repayment, waiters take the cores that blocked processes leave idle, and after 1 s one continues in any case. Their debt is repaid before Make gets a token. |

The count of blocked processes comes from `/proc`, and is an estimate. It decides only when a job continues, never whether.
So a job that returns from the pool does still wait, as the manual says, but no result and no end of a build depends on a token. With N waiters, no repayment and busy cores, the last one waits N seconds.

## Standard input

A list of the arguments that read it was wrong twice. A write-only descriptor would rely on each program to report `EBADF`, which a script's `read` does not.
The script on the node instead gives the call one line, and reads that line itself afterwards. This needs no change of nodes, and the failed run is not cached.

## Endings

`SIGTERM` for Make alone reaches only its direct children, so a recursive Make below a shell would keep its partial target. `SIGINT` may be ignored. A signal for the process group would reach the user's other processes.
The supervisor therefore signals each descendant before it lists that one's children. Make then has its signal before a recipe exits, and the commands of a `trap` are spared.

`SIGTERM` for the client alone is no ending of the differential test. It reaches Make, and a recipe's subshell outlives that, as under plain Make.

## Real projects

Three local nodes on four shared cores, an empty cache, one run each. Plain `make -j4` and `allstop make` ran in the same path, from copies of one configured tree, and all files and modes were compared.

| Project | Calls on the pool / on the client, at e8326789 | After these fixes | Files that differ, in both |
|---|---|---|---|
| xz 5.4.1 | 191 / 0 | 191 / 0 | None of 1,043 |
| Git 2.39.5 with `-O0` | 505 / 2 | 505 / 2 | Of 5,559, `boilerplates.made`, which holds the date |
| PostgreSQL 20devel (c06fff6daf3) with `-O0`, on three cores and with `make -j3` | 1,427 / 0 | 1,427 / 0 | None of 9,453 |

One run of Git stayed local. It defines a macro as `/proc/self/exe`, which the client resolved to its own program, and an unrelated `.allstopignore` lay below that one's directory. A word in `/proc/self` now names no directory.
