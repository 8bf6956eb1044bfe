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

## The record of an automatic resume

With disks that stalled for seconds, a test killed a coordinator 500 ms after a resume at `--max-stop-duration`, and the list never showed that resume. Records are saved in the background, so the
documented loss of 250 ms held only for a fast disk. Nobody waits for an automatic resume, so it now waits for its record. The price is a record without a resume if a user or a failover comes in between.
A user's actions are still recorded in the background, because a step must not wait for a disk; the documentation now states that limit.
