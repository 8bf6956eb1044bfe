# What a listing of stacks waits for

## The problem

The thread list and 4,000 stacks took 95 to 101 ms pipelined and 324 to 424 ms in sequence, against targets of 50 and 200. [The guess](stop-roofline.md#listing-4000-stacks) was the adapter's JSON.
On 60 two-core machines with mixed traffic, 50 stacks took 180 ms at the median and 1,353 ms at p99, against 9 and 66 ms without commands.

## Where the time goes

`bench storms` now also times a listing with requests that were encoded before, and responses that are decoded afterwards. **That is no gain of the product;** it only separates the two.
Without commands, on eight cores of a busy host, that took 30 to 37 ms pipelined, and the whole listing 64 to 85. Encoding frames was 11% of the adapter's CPU time, so encoding each distinct stack once would gain 2 or 3 ms. It was not built.
A sequential listing is 8,000 wakeups of a process, and the adapter's own work is about an eighth of it.

With commands, a pipelined listing waits for their native frames. Each node starts an unwinder for that, which took 45 ms, about half of it the start of the process.

| Change | Gain by itself |
|---|---|
| The unwinder scans a symbol table, and sorts it only at the 128th lookup | `BenchmarkCompiler`: 8.4 and 10.1 ms before; 4.3, 4.0 and 3.9 after. None for a small program. |
| The unwinder has the priority of a light user's command, which has nine times the weight of the lowest | Not measured alone. It is the likely cause of the shorter tail below. |
| The controller confirms that the stop is still open, instead of the client | One round trip |

## Results

On an idle 32-core machine, three alternating runs, in ms. Other changes lie between the two commits, among them less work at the start of each process.

| Measure | d2556d00 | 95530846 |
|---|---|---|
| `bench storms --nodes 60`, 16 commands: pipelined, p50 | 100, 91, 92 | 94, 85, 86 |
| The same without the client's JSON | 70, 67, 68 | 64, 68, 64 |
| Sequential | 285, 251, 255 | 248, 247, 263 |
| The same without the client's JSON | 173, 164, 160 | 162, 154, 157 |
| `bench pool --nodes 16 --slots 4 --builds 10`: `stopped` to 50 stacks, p50 | 100, 60, 73 | 77, 70, 71 |
| The same, p99 | 381, 186, 318 | 173, 157, 191 |

A timeout of 14 s ended one or two builds of each `bench pool` run, so their results are unchecked. **Both targets are missed while commands run,** and so is that of 30 ms for 50 stacks.

## A spare unwinder is no gain

A process needs about 20 ms to start, so the guess was that an unwinder that is already started would remove half of the wait. In 5d2dd785 a node starts a spare one whenever it has ended one. That commit is reverted.
These are three alternating runs of `bench storms --nodes 60 --storms 24 --listings 24` on a quiet machine, p50 in ms:

| Measure | 2473b855 | With the spare |
|---|---|---|
| Pipelined | 98, 90, 94 | 93, 89, 92 |
| The same without the client's JSON | 83, 67, 64 | 64, 64, 57 |
| Sequential | 282, 250, 282 | 286, 288, 284 |
| The same without the client's JSON | 169, 170, 172 | 194, 194, 197 |

The start had overlapped the listing of the other 3,984 stacks, so little of it was waited for. The likely cause of the loss is that the next spares start during a sequential listing, on the same host. On separate machines it was not timed alone.

An earlier series of 244794ea showed no difference at all, and I believed it. A tester then found that no spare had existed: the check of isolation closed the starter, and the unit tests did not go through that check.

## Not built

- **An unwinder that outlives its request** would remove nearly all of the 45 ms. It must not serve two builds, since it parses what their commands wrote, so a node would keep one for each debugged build, with the files that it has mapped.
- **Native frames that follow in an event** would meet the targets, but the content of a response would then depend on timing.
