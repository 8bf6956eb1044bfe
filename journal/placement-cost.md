# The coordinator's cost of a large build

4,000 threads took 4.7 s to start on 300 fresh machines, and a build on 1,000 nodes never reached its stops. `go test ./internal/control/coordinator -run '^$' -bench .`
times the coordinator's share, with encoding but without Raft or a network. Three alternating runs, in ms:

| | Nodes | Before | With 1 | With 1, 2 and 3 |
|---|---|---|---|---|
| Growth to all nodes | 300 | 25; 24; 25 | 15; 15; 14 | 7.1; 6.6; 6.5 |
| | 1,000 | 227; 221; 229 | 138; 122; 130 | 25; 24; 25 |
| One round with a lease for every node | 300 | 48; 42; 40 | 46; 47; 43 | 0.65; 0.64; 0.59 |
| | 1,000 | 609; 559; 628 | 619; 608; 578 | 2.3; 2.2; 2.7 |

1. The shard table was encoded for each node, under the mutex that reports need. It is now encoded once, and each node's own records are spliced in.
2. Each choice of a backup hashed the name and looked up the zone of every node. Those keys are now computed once in a round. This is the rest of the gain in growth.
3. Each lease ranked all nodes. A round now keeps the shards of a selector that cannot grow. This is the gain for leases.

**The coordinator was not the cause of the 4.7 s.** It spent 25 ms, and a build grows in four leases, each with one Raft write.
The suspicion that it sends the whole table at each growth was wrong too: a member gets only the changes.

Left as they are, from one run at 300 / 1,000 nodes:

| Work | Cost | Note |
|---|---|---|
| A round without changes | 0.2 / 0.8 ms | Four a second for each build |
| A slot status while threads wait | 21 / 62 µs | Linear in shards |
| A passive state | 2 / 6 µs | Linear in shards |
| Every node needs every shard's owner | About 5 / 55 MB sent in all, by arithmetic | Names alone would shrink it, if nodes took addresses from the pool view |

1,000 node processes on five cores did not reach a stop in 120 s either. The coordinator's controller used half a core in the first 10 s, a fifth of that in
placement rounds, which follow every change of a node without pacing. That run says nothing about real machines.
