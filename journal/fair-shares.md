# Fair shares of the CPU: light users, and the cost of packets

## Problem

On 600 machines, a job graph beside message traffic took 3.5 times its bound, and its jobs had 30% of a core. A small build beside eight large ones took more than twice its idle time.
Each node guessed a user's share from its own slots. That ignored Starlark threads, and with eight users on two slots the guess was mostly chance.

All figures are from one-core virtual machines with two slots, and "before" is c053442. The loads are the Pool's for each node: `bench pool --traffic messages` as one user,
and `bench makespan --time-percent 3` with 20 jobs for every three nodes as another; or eight `bench compile` of 10 files for every three nodes, beside one of a file for every ten nodes.

## Roofline

I expected the interpreter to be the cause. Sampling all 48 nodes showed where a core goes:

| Part | Share of a core |
|---|---|
| The agent: Starlark, event logs, TLS, stops and listings | 20 to 38% |
| The tunnel and soft interrupts | 12 to 25% |
| Stolen by the hypervisor, only while the core has no idle time | 13 to 20% |
| Left for all commands | About 30% |

So a job that had all the time of commands would still need about three times its bound. On the **idle** pool the graph takes 1.23 to 1.25 times its bound on 48 machines and 1.43 on 150, because its jobs have 70 to 78% of a core.
The goal of 1.25 beside traffic is therefore out of reach on these machines, and the idle figure is the limit.

## Design

- **Heartbeats carry each user's demand:** slots in use or waited for, plus the CPUs that run its Starlark. Each controller sums them, and answers with the heavy users. That adds no packet.
- **A user is light** if max-min fairness satisfies the whole demand, and another user asks for twice as much.
- **A rise in demand counts with a half-life of 10 s, and a fall at once.** With the instant demand, the graph was heavy during its first layers, so it ran slowly and its demand stayed high.
  A demand above half of the pool's slots counts at once by that excess, or each large build would begin as a light one.
- **A light user's command** goes first, may take an extra slot, and runs at nice 0, beside 5 and 10 for others.
- **While it runs without an idle CPU, the node batches its packets.** A self-clocked channel writes once in each round trip, so a faster network costs more CPU time. Each busy channel now writes once in 30 ms.
  An idle channel, a full packet and the control links never wait. A stop that waits for a commit lifts the throttle on its node and on the backups; that has a test, but no timing.

## The graph: each change's own gain

On 48 machines with 16 builds of messages. Each figure is one run, with 170 to 560 stops, and no stop was incomplete.

| Variant | Multiple of the bound | Jobs' share of a core | Stop p99, ms | Delivery p99, ms |
|---|---|---|---|---|
| Before | 3.93 | 24% | 98 | 85 |
| Light users at nice 0, by instant demand | 2.73, 2.95 | 26, 28% | 66 | 70 |
| The same by smoothed demand | 3.24, 4.11 | 29, 27% | 75, 65 | 78, 88 |
| Nice −8 instead; needs privilege | 2.51 | 41% | 98 | 130 |
| **Nice 0 and a throttle of 30 ms** | 2.22, 2.04 | 49, 50% | 60, 64 | 89, 90 |
| A throttle of 60 ms | 1.93 | 55% | 61 | 140 |
| 30 ms, and others' commands at nice 19 | 1.94 | 53% | 60 | 87 |
| 30 ms, and heavy users' Starlark only in 4 ms of each interval | 1.96, 1.92 | 52, 52% | 97, 65 | 120, 130 |
| 60 ms, and Starlark in 5 ms | 1.85 | 58% | 86 | 300 |
| 100 ms, Starlark in 5 ms, and nice 19 | 1.66 | 66% | 101 | 580 |

**Priority alone gains little here, and the throttle nearly all.** Smoothing shows no gain by itself in this table; it is kept because the throttle needs the user to be light, and samples of `ps` showed many of the graph's jobs at nice 10 without it.
I chose the only variant that leaves delivery as it was. Nice 19 slows the freeze of an unprivileged agent ([freeze-confirmation](freeze-confirmation.md)).
Limiting the interpreter, which was the plan, gains 5 to 10% and delays messages and stops. The rejected variants were a few temporary lines each, and are not in the history.

On 150 machines with 40 builds, alternately:

| | Multiple of the bound | Stop p50 / p99, ms | Delivery p99, ms |
|---|---|---|---|
| Before | 7.89, 5.03 | 45 / 121, 43 / 114 | 220, 160 |
| After | 2.64, 2.63, 2.54 | 43 / 134, 41 / 122, 48 / 144 | 240, 250, 240 |
| After, but both as one user, so that nobody is light | 6.55 | 44 / 117 | 160 |

The p99 of stops is up to 30 ms higher. The faster runs have a third to half as many stops, so the cold start of the 40 builds weighs more in them; I did not separate that from the throttle.

**Counting Starlark** matters where it fills the core. On one host, with each node pinned to a core and endless loops of one user, another user's command had 4% of the CPU time of agent and command before,
and 29% after, in three pairs.

## The small build

Three small builds ran one after the other during each run of the eight, from 2 s after their start. A fourth then ran on the idle pool.

| Pool | Version | Small builds, s | Idle, s | The eight, s |
|---|---|---|---|---|
| 48 | Before | 10.9, 6.2, 2.9; 9.4, 4.3, 8.2 | 2.4; 2.3 | 42–44; 37–44 |
| 48 | Light users from the pool's demand | 3.5, 3.3, 3.7 | 1.8 | 37–42 |
| 48 | The same with others at nice 12 and 19 | 4.1, 3.4, 3.2 | 1.9 | 35–43 |
| 150, debuggers | Before | 9.4, 5.9, 3.4; 6.3, 11.7, 3.4 | 2.8; 2.8 | 46–56; 45–55 |
| 150, debuggers | Light users, and the throttle | 14.9, 6.1, 5.2; 7.3, 4.1, 5.2 | 3.6; 2.9 | 49–55; 49–54 |
| 150, debuggers | **And the two rules for stops** | 4.8, 4.3, 3.5; 6.4, 6.8, 3.0 | 3.1; 2.5 | 46–55; 47–58 |

**Debuggers undid the first design.** In a trace, one compilation of the small build waited 1.9 s for a slot. Reading the code gave two causes, which were fixed together.
A stopped build has no demand, so its user was light when it resumed, and its queue took the extra slots. It now stays heavy until the controllers have seen it again.
And a thaw takes a node beyond its capacity, which used up the extra slots. They now count from what heavy users hold.

The eight builds did not change. They are bound by CPU time: 31 s on each core, of which the hypervisor takes a sixth, plus the pauses of their debuggers. Their target is about 55 s.

## Left open

- Two of six small builds still took over twice the idle time. They were not traced. A priority is set only at a command's start, so a large build's first commands can keep that of a light user.
- One user's builds do not pass each other. The graph asks for more than any one of the 40 builds beside it, so no share would favour it.
- Lending a stopped build's slots has no bound. Under 16 debuggers some nodes ran six commands on two slots while half of the nodes ran none, because a thread moves only once.

## Details beyond the manual

**Admission.** The user with the fewest running builds goes next, and equal ones take turns.
Low builds do not count against normal ones, so up to twice that number can run. A low build starts when fewer run in all, or after eight normal ones have passed it.

**Quotas.** Stored bytes are all copies of what a user's retained builds have produced or uploaded, on the nodes that answer within 2 s.

**Demand.** A Ninja, test or Bazel build asks for little more than the pool has, and a queued build for nothing, so a ratio above 1 is a lower bound: grow in steps.

**Light users.** A user is **light** while asking for at most an equal share of the pool, and for half as much as the busiest user. Commands and the CPU time of Starlark threads both count.
A light user's command gets an extra slot at once, if memory is free, and a higher priority, so a small build does not wait behind large ones.
While it runs on a node without an idle CPU, that node batches messages for up to 30 ms.

**Yielded commands.** That time does not count towards its timeout. A stop counts it as frozen, and a resume does not thaw it. Starlark threads and commands on the client do not yield.

Its own timers go on, so if it then exits with an error, times out or lacks an output, it runs again without using a retry, and that run does not yield. A crash at which a debugger has stopped counts.
Yielded commands hold at most the memory of the node's slots, and are killed and run again if less than a tenth of its memory is free.
Once others have kept all low commands of a node from running for 20 s, one runs for 5 s.
