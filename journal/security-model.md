# The security model

80 engineers run arbitrary commands on shared machines. The model is in [docs/security.md](../docs/security.md).
This entry records its choices, and what testing each rule on real processes found.

## Which account runs commands

With `--command-user` off by default, a root agent gave every user its key, and so the pool's artifacts.

| Option | Verdict |
|---|---|
| Default to `nobody`, and fall back to root if it cannot reach the data directory | Rejected: one directory of mode 0700 would silently remove the separation. |
| Default to `nobody`, and refuse to start otherwise | Chosen. The error names the directory and the `chmod`. |
| The same for `cluster up` | Rejected: its commands are the user's own and write to that user's directories. It passes `--command-user root`. |
| An account or namespaces for each build | Not built. It is what would separate users' commands from each other, and is the largest remaining gap. |

Separation makes the agent a deputy: it reads outputs as root. `os.Root` stops symbolic links but not
hard links, which a command can make to the key where `fs.protected_hardlinks` is 0. So an output must
belong to the command's account.

## Results of ended builds

A result of up to 16 MiB stayed in every controller's memory and Raft snapshot for the retention time.

| Option | Verdict |
|---|---|
| Cap the total, and expire the oldest builds early | Rejected unbuilt: it deletes synced artifacts before their promised time. |
| Cap the total, and drop the largest results | Rejected unbuilt: one user could make another's `wait` fail. |
| Keep 8 KiB in the record, and the rest as a synced artifact | Chosen. Nothing is lost, but reading a large result needs a node. |

One controller and three nodes on three cores, after 15 builds with results of 20 KB and then 10 with
12 MiB. Commit 2ca97a3 and its parent ran alternately, three times each, while the host's load average
was above 160, so the times only show that no cost stands out from that noise.

| | In the record | As an artifact |
|---|---|---|
| Controller's anonymous resident memory, MiB | 781, 706, 618 | 113, 127, 145 |
| The same after 20 large results, MiB | 1,903, 2,042 | 127 (one run) |
| Controller's data directory, MiB | 157 each time | 1 each time |
| Median `run --json`, 20 KB, ms | 112, 97, 160 | 110, 118, 177 |
| Median `run --json`, 12 MiB, ms | 1,329, 1,214, 1,623 | 1,279, 1,482, 1,550 |

## Defects

| Found by | Defect | Fix |
|---|---|---|
| Reading the handshake | Expiry was checked only there, so an open connection kept its authority. | A timer closes it at the peer's expiry. |
| The test of revocation | A revoked user's `logs --follow` took the refusal for an outage. The test took 32.3 s. | The client gives up once every controller refuses: 0.45 s. |
| Reading the output path | An output above 16 GiB was refused only after copying 16 GiB. | Its size is checked first. The test with a sparse file takes 0.2 s. |
| Listing the limits | "argument list too long" gave neither the size nor the kernel's limit. | The launcher computes both. |
| Variants of a sample program | Starlark's scanner takes a NUL byte for the end of the file, so a damaged file could run without its last lines. | NUL and invalid UTF-8 are errors that name the line. |
| Reading the loader | `encoding/json` refuses a byte order mark and UTF-16, which Windows tools write. | One call of `x/text`. |

Of 23 variants of a program and 18 of a client configuration, 20 and 12 gave the expected result. But
for the NUL byte, the others were invalid Starlark or JSON and were refused with the cause.

## What did not work out

- A build has to reach the limits on its threads and its log, so their test runs only on request.
  [build-limits.md](build-limits.md) has the times.
- A daemon refuses a key that all users can read, but not one that its group can, as `ssh` would: the
  group bits also show the mask of an access control list, which systemd uses for credentials.
- Nine new fuzz tests ran for 5 s each, 4,000 to 30,000 inputs on the loaded host, and found nothing.
  That is a smoke test, not a campaign.

## Audit records before their actions

At 575ed13 records were saved in the background, four times a second. A crash lost the last ones, and with stalled disks a test lost one that was 500 ms old.
So a user could resume, kill or share a build and leave no record.

| Option | Verdict |
|---|---|
| Sync a local file first | Not built. It costs a disk write too, and goes with that controller's disk. |
| An entry before every action | Built in 8dc8a84, and measured below. |
| **The same, except that a debugger's execution control runs beside its write** | Chosen |

The first version of that choice let no debug request wait, and its test was changed to crash only after a later write. A review rejected that test. Requests other than
a session's pause, resume and step now answer only after their record, which costs little, since most of them wait for Raft anyway. The original test is back.

A change of the pool, such as a submission or a share, has its record in the same entry, and costs nothing more. Whether the debug server refuses
a request is known only afterwards, so a second entry then withdraws the record.

Three alternating runs of `bench storms --nodes 6 --threads 80 --storm-threads 4 --rate 400 --compilers 0 --storms 150 --storm-interval-ms 20 --steps 300`, on three cores
of a host whose disk and other cores were busy (load average 70). Each cell is p50 / p99 in ms.

| | In the background | Before the action |
|---|---|---|
| Hit to `stopped` | 4.1 / 4.9, 4.2 / 5.6, 3.8 / 5.6 | 4.2 / 5.5, 4.3 / 7.3, 4.2 / 6.2 |
| Step to `stopped` | 1.5 / 4.2, 1.7 / 4.5, 1.2 / 3.1 | 2.6 / 5.9, 3.4 / 6.0, 4.1 / 6.9 |
| `continue` to `stopped` | 5.2 / 7.7, 5.8 / 8.0, 4.6 / 6.5 | 7.7 / 15.1, 8.1 / 37.6, 7.9 / 10.7 |

Waiting gave steps and resumes the tail of the controllers' disks, and a pause would not have worked while those stall. So these no longer wait. A session's `attach` record is still
durable before it sees anything, which tells who could have acted. A crash now loses at most the records whose write it interrupts.

## Who may be a router

Any node could declare itself a dedicated router. All nodes then prefer it, and frames from a router name their own origin. One node's key thus gave the
messages of every build, and the means to forge them. The permission is now a URI in the certificate, which controllers check when a node announces itself.
A fifth role was rejected, because every check of the role `node` would have needed it. A list of names in Raft would have needed a command and a stored field.
Older certificates lack the URI, and stay valid for all that they could do at 575ed13.

## When each record is written

| Action | Its record is on the disks of a majority of the controllers |
|---|---|
| Attaching | Before the session shows anything |
| `allstop pause`, `allstop resume`, restarting a thread, detaching | Before the request succeeds. The action itself does not wait. |
| Pausing, resuming, stepping or setting breakpoints in a debug session | One Raft write after the action begins, because a stop must not wait for a disk. If the coordinator crashes during that write, only the session's earlier records remain. |
| Any other | Before the action takes effect |

A crash can also leave the record of an action that did not happen, and a request that the client repeats is recorded again.

The record of `shell`, `gdb` or `export` names the thread, the node and up to 256 bytes of arguments, but not what is typed.
When `--max-stop-duration` resumes a build, the record names the controller as the user.

## Smaller rules as they are today

When sharing is withdrawn, that user's open streams end at their next message. A member that is cut off from the controllers learns of a revocation when it reconnects. The agent never falls back to root.

Under a separate account, an output file must belong to that account, which rules out hard links to the agent's files. The process that computes native stacks parses files that
commands wrote, so it too has their account, and opens files only in their view.

Only the process that submitted a Ninja build can join it as its client: it proves that with a random key, of which the pool stores a digest.

A node accepts an artifact's handle from a client only if the same build pins it at its holder. Otherwise the answer is the same as for an artifact that does not exist.

## Details beyond the manual

**What every user sees of a build.** The owner, main file name, state, priority, counts of threads and slots, reason for waiting, and who stops or debugs it.

**Revoked controllers.** A controller that loses its quorum closes its users' connections, and clients and nodes learn of a revoked controller from the others.

**Durability of audit records.** A record is on the disks of a majority of the controllers before its request succeeds; during an election, in `pending-audit` in their data directories. Those of a debug session's pauses, resumes, steps and breakpoints are only in their memory by then,
which survives the crash of one controller of three. A crash can also leave the record of an action that did not happen.

**Native logpoints on the client.** Native conditions and logpoints apply there only if they are the owner's, and a logpoint's text is encrypted with `~/.cache/allstop/logpoint.key`, so only that machine can show it.

**Revocation.** A debug session ends, with its breakpoints, when its user is revoked or the build is no longer shared with them.
