# K31: a storm splits if a node stalls, or if a tree wakes it

Ids: K31. Tier 1. Status: partly fixed (a storm takes several epochs beside a silent node, or if its wakeups outlast the stop's budget)

**Found by** the project's own journal. CI then refused a submission for `TestStorms/message`: 5 storms took 8 epochs.

**Symptom.** Without any stall, a tree of 63 threads on 6 nodes gave 22 and 8 hits in its first stop. Beside two other test packages on four cores,
`TestStorms/message` split 4 of 300 storms both at d0559017 and at 97702c78, so CI's failure was no regression. Busy loops alone split none.

**Cause.** Traces of every gate showed three.

1. A node waits 150 ms for the marker of one waker. The marker came later, or lay unread in a socket while the timer fired. Deeper levels of a tree
   have no marker at all. These stops were complete, and listed the missing messages as in flight.
2. Those 150 ms counted against the stop's 230 ms, so delays of 80 ms in all made a stop partial.
3. A node that gets no processor for 230 ms cannot report.

**Fix.**

1. The coordinator does not publish a cut with a message in flight to a thread that waits for it in the code of a thread that has hit. The nodes
   of sender and receiver run a *delivery round*, with the clock stopped and the commands frozen, and report again. The receiver waits for a link sequence, not for a marker.
   Rounds repeat while they add hits, at most ten times. The model has them too.
2. With only that, 4 of 300 storms still split, all in partial stops. A node now acknowledges a directive whose report waits for other nodes, and
   then has its own 170 ms and the stop's 230 ms to report. A silent node still delays a stop by 230 ms.
3. No fix is possible: within 300 ms nothing distinguishes that node from a dead one, beside which a stop must be announced. `TestStalledNodeJoinsTheStorm`
   shows that `refresh` adds its hits to the same epoch. The original script stalls a node for 700 ms and does not refresh, so it still fails.

With both changes, 0 of 200 storms split in a run in which d0559017 and 97702c78, on the same cores at the same time, each took 6 extra epochs.

In the first 60 ms of a stop with several hits, a further round ends within 300 ms even beside a silent node. Rounds then go on beyond ten while they add hits. While a thread waits in the code that has hit,
they also deliver to all other threads that wait for a message, so the inner threads of a tree need share no function with its leaves.
A chain of four such threads, with messages of 300 kB and eight leaves each, gave all 32 hits in its first stop in 8 of 10 runs on loaded cores, and in none before. With small messages, three other trees did not split even before.

**What is left, and why.** A storm can still take several stops beside a silent node, or if its messages need more rounds than that.

- A node that is silent for 300 ms is either dead, and the stop must be announced without it, or slow, and has hits. If the user resumes before it reports, its hits can only be shown in another stop, or be dropped. Refusing that resume would let a dead node hang the build.
- Hits that a chain of messages separates are not simultaneous: each level takes a commit and a round trip, and a program can make the chain as long as it likes. Any bound on the time of a stop cuts some chain. [stops-8](stops-8.md) is the other side of this conflict.

**Test.** `TestStormThatATreeWakesIsOneEpoch`, `TestStormWithoutAMarkerIsOneEpoch`, `TestDeliveryRound*`, `TestFastDeliveryRounds*`, `TestWaitForPeersDoesNotCountAsSilence`.
What is left: `TestStormBesideASilentNodeIsOneEpochWithoutARefresh`, an expected failure.

**Cost.** Each round adds a commit and a round trip, so a stop that would have split can take over 300 ms on an overloaded pool. A stop by a woken thread costs one more frame from each
node. A node that fails between that frame and its report delays the stop by 400 ms. In a build with message traffic, a stop with several hits can spend its first 60 ms on rounds that add none. `Directive` has a new field.

`bench storms --nodes 50 --storms 40` on five cores of a shared host, one run each: 32 ms at p50 and at most 57 ms from the first hit to `stopped`, against 24 and 43 ms at d0559017. No storm split.
With 300 nodes on those cores, neither version reached its first storm in 130 s.

**Closed beside a silent node.** Impossible. In one run the node is dead, and in the other it is suspended with hits. The coordinator receives the same frames for 300 ms, and must announce in the first run but wait in the second.
The safe side is a partial stop that loses no hit, which `docs/guarantees.md` states. The limit of ten rounds after 60 ms is a choice, and that part stays open.

**Closed.** Rounds that add hits have no limit but the budget. The rest is impossible, as an independent model has checked: see [the limits of pools and stops](../undecidable-cases.md).

**Since then.** Storms that spawns, joins and small reads release: [indirect-storms-split](indirect-storms-split.md), which has what is left of those.
