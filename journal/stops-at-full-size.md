# Stops at full size

## Questions

One host has no cost for packets, no slow machines and no idle tunnels, and [changes that were tuned there](stops-on-300-machines.md) gained nothing on separate machines.
A stop waits for the slowest of 300 nodes, which are shared by 32 builds, so a smaller pool has another tail.

1. Where are the late reports of a stop delayed, and what do a lost zone and a Ninja build of 65,000 commands wait for?
2. Which of the changes against that gain on those machines, and what is late after them?
3. Are 99% of the stops then complete within 300 ms, beside e8326789 and the bare barrier on the same machines?
4. Later fixes changed the stop's gate, the wait for concurrent hits and what a coordinator saves. Have they made stops slower or more often partial than at 6d2c6a85?

Each question had its own set of 480 machines, with the layout and the job of [where-the-time-goes](where-the-time-goes.md). **The sets differ more than the versions do, so only rows of one set can be compared.** Times are p50 / p99 in milliseconds.

| Set | Commit | Partial stops | Pause / hit, p50 | Bare barrier | Results |
|---|---|---|---|---|---|
| 1 | 821248e3, before the changes to the stop | 141 of 1,082 | 85 / 138 | 63 / 241 | Right |
| 1 | The same, for 45 s before a fault | 51 of 794 | | | 22 right; the rest timed out |
| 2 | 224d6627, with most of them | 23 of 1,205 | 51 / 59 | 29 / 107 | 26 right; 6 were not awaited |
| 2 | The same, with `--traffic coalescing` for 30 s | 0 of 608 | 42 / 116 | 27 / 122 | Right |
| 3 | e8326789, three runs | 190 of 3,109 | 101 / 116 | 44–88 / 132–249 | Right |
| 3 | 62b20c7a, three runs between those | 147 of 3,370 | 74 / 98 | 42–62 / 126–145 | Right |
| 4 | e8326789, three runs | 144 of 3,582 | 64 / 88 | 34–37 / 67–105 | Right |
| 4 | 6d2c6a85, three runs | 39 of 3,553 | 49 / 66 | 26–29 / 57–120 | Right |
| 4 | 2bdbbe04, four runs between those | 57 of 4,838 | 47 / 66 | 26–28 / 93–125 | Right |

**The answer to the third and the fourth question is no.** Two runs of 2bdbbe04 met the requirement, and the next two missed it. The fourth set was quieter than the third, so its lower share is no gain of the code.

## What the first set showed

All partial stops of its first run came from 14 nodes, whose cores were saturated. The worst was about 2.5 times slower than the others. Two guesses were wrong:

- **The coordinator's queues.** The last node's directive waited 0.5 / 37 ms, and its report 0.0 / 1.3.
- **The collector.** Half of the nodes had `GOGC=800`, and nearly all late reports came from the other half. With the halves swapped, the same machine was late again.

## The changes

Their gains were measured one at a time on one host or in a model. On separate machines only their sum was.

| Change | Gain by itself | Entry |
|---|---|---|
| Coalescing ends in the middle of the budget, and waits only for threads that can hit | A pipeline: 15 of 40 stops partial, and then none | [coalescing](coalescing.md#half-of-the-budget-and-only-threads-that-can-hit) |
| Group commits | 46% fewer segments in the least disturbed runs; no gain in a stop | [group-commits](group-commits.md) |
| Leaving a saturated machine | 59, 9 and 3 partial stops of about 320, and then 4, 2 and 1 | [saturated-nodes](saturated-nodes.md) |
| A freeze runs ahead of the agent's other work | On a saturated core, a freeze's p99 from 153 to 79 | [saturated-agent](saturated-agent.md) |
| A goroutine for each build's frames, and slots lent after the freeze | One node's p99 from 21.5 to 18.6 | The same |
| Directives are paced by their answers | In a model, `continue` to the last report from 55 to 29 | [directive-pacing](directive-pacing.md) |

**The price is a narrower promise.** Hits that wake each other share a stop for 115 ms instead of 230. A round that begins later cannot be answered in time by a node whose report takes 50 to 200 ms, so the old promise was kept by making the stop partial.

## What stands in the way

**One bad second of one machine is 2% of a minute's stops.** A node is in about 11 stops a second. In the second set, the host took 83% of one node's core for 2 s, and that was the only cause of a late report in the run.
The third set had about a dozen such machines, and controllers that lost up to 60% of their time.

That is not the limit of the hardware: no round of the barrier took 230 ms in those runs. Its responder needs microseconds of a core, and a busy agent shares what the host leaves between its threads, its tunnel and the stop.
On a core that is two thirds stolen, [work on the path of a stop takes about 16 times its CPU time](saturated-agent.md). The barrier has few rounds, though, and covers only 300 of the machines.

A saturated node is left only after its first miss, and by then it has missed up to 22 stops. I expected a pool that runs longer to have found its bad machines.
In a run of 200 s, 4.3% of the stops were partial too, and no fewer in its last minutes than in the first: 61 different nodes were late.

| Design | State |
|---|---|
| Leave a node once the host takes a large share of its core, before any miss | Replayed on the recordings of the first two sets, and not built. With 30% over 4 s, the stops that were late within 2.5 s of a node's first miss fell from 56, 21 and 22 to 29, 18 and 0. But it named 48, 34 and 13 nodes a minute, and a pool can spare 30. |
| Stop other builds' work while a report is due; fewer Go processors; shorter slices | [No gain](saturated-agent.md) |
| Keep a saturated machine's penalty across restarts, and give it a smaller share instead of none | Not tried |
| Move builds off a controller that its host starves | Not tried. Such a controller delays every stop of a fifth of the builds. |
| A small process beside the agent that answers directives, as the barrier's responder does | Not tried. It could freeze commands, but only the agent can confirm that threads have stopped. |
