# J33: builds of 40,000 threads may hang

Tier 2. Status: not reproduced

**Found by** two timeouts of `bench storms` before 814fc310, one of them on 1,000 nodes.

**Attempt.** `bench storms --nodes 12 --threads 40000 --max-nodes 1000` at 07d32c84, on a shared host.

| Flags | Cores | Result |
|---|---|---|
| `--storms 3 --compilers 0 --rate 500` | 4 | Right, with 6 complete stops |
| `--storms 5`, with 16 compilers and 20,000 messages a second | 3 | Ended by a timeout of 240 s, so its result is unchecked. It had made 77 stops by then, and did not hang. |

1,000 nodes were not tried. Without a reproduction there is no test.
