# Packets: what a message costs a busy node

## Problem

Ten typical builds on 300 one-core machines, which is half of what each node carries in the Pool target, gave a stop p99 of
395 ms, 160 incomplete stops of 511, a message delivery p99 of 9 s, and 7 to 9 false verdicts of death on each controller. An ordinary node spent
17% of its core in the agent, and about 45% in the kernel and the virtual network's tunnel. The bytes were trivial.

## Roofline

A message needs one packet and TCP's acknowledgement of it. We were sending about seven: a log write and its
acknowledgement, the message, the shard's acknowledgement, TCP's acknowledgements of those two, and often a ping and a pong, because the
mesh suspected any link whose last frame had gone unanswered for 100 ms, and nobody answers an acknowledgement.
These counts come from reading the protocol, not from a capture.

## Options

| Option | Verdict |
|---|---|
| Acknowledgements wait 200 to 400 ms for another frame to the same node | Kept. The mesh now waits 800 ms for an envelope's answer, and a shard retransmits after 1.2 s instead of 0.6 s. |
| Log writes of all builds to one backup wait for the answer to the previous write | Kept. It adds nothing when the link is idle, and at most a round trip otherwise. |
| The hedge to the second backup waits up to 40 ms instead of 15 | Kept. Under load the round trip exceeded 15 ms, so every write was sent twice. |
| A fixed minimum interval between writes on a link | Not built: it would slow a build that plays ping-pong on an idle pool. |

The three went in together (58a5279), and **their gain was not measured by itself**: the next run on real machines had
twice the machines and other changes. On one host, where one build shares nothing with another, the stop p50 went from about 21 to about 19 ms
and the delivery p99 from 8–9 to 6–7 ms over a range of commits that includes them.

## What is left

At the Pool's full rate a node still has 1,333 messages a second to send and as many to receive, and these machines
cannot carry that beside everything else (overload.md). The next step would be fewer, busier pairs: a build's messages
routed over a grid of √N rows and columns, so that each packet carries several. It costs a hop. [The grid](grid.md) is that step.
