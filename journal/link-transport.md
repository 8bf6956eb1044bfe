# Link transport

## Problem

Three loads share one transport. A coordinator sends one frame to each of 300 to 1,000 links and reads the
answers on the path of a stop. Nodes exchange small frames in a nearly full mesh: 44,850 pairs at 300 nodes,
most of them idle at any moment. And a link between two nodes may go silent while both are healthy.

All figures come from one 32-core AMD EPYC virtual machine, over loopback with TLS 1.3, with both ends in one
process and 200-byte frames. Other jobs ran beside the benchmarks (load average 6 to 75 for the first table,
50 to 120 for the key exchanges), so absolute times are high and noisy. The variants ran alternately, three
times each, and every cell gives all three runs or their range. Nothing here was measured on a real network.

    go test ./internal/net/transport -run '^$' -bench 'RoundTrip|Burst|Broadcast' -benchtime 0.5s
    go test ./internal/net/transport -run '^$' -bench IdleLink -benchtime 500x

## Framed TLS, direct writes or gRPC streams

- **Link** (chosen): `Send` appends to a pooled buffer and starts a goroutine that writes until the buffer is empty.
- **Direct write**: the sender calls `Write` itself. The benchmark's version may block, so it is a lower bound
  on a correct one, which needs non-blocking system calls under `crypto/tls` and a second path for a full socket.
- **gRPC**: one bidirectional stream for each connection, with the same codec and handshake.

All three are in `benchmark_linux_test.go`.

| Measure | Link | Direct write | gRPC |
|---|---|---|---|
| Round trip p50, µs | 90, 78, 109 | 56, 58, 30 | 133, 136, 77 |
| Its CPU for each frame, µs | 56 to 76 | 43 to 48 | 87 to 101 |
| Its thread wake-ups for each frame | 1.1 to 1.4 | 0.6 to 0.9 | 1.4 to 1.9 |
| Round trip p50 on one core, µs | 29, 23, 28 | 27, 22, 26 | 31, 23, 24 |
| Burst of 100: CPU for each frame, µs | 3.7 to 3.9 | 15 to 18 | 12 to 14 |
| Its reads and writes for each frame | 0.05 | 1.2 | 0.05 |
| 300 links, out and back, p50, ms | 2.3, 2.3, 2.5 | 5.9, 6.1, 6.4 | 4.1, 2.8, 2.9 |
| The same, p99, ms | 15, 8, 12 | 14, 14, 23 | 21, 36, 18 |
| The same with 8 cores, p50, ms | 2.7, 1.4, 2.3 | 4.7, 4.9, 4.7 | 3.6, 4.0, 4.1 |
| 1,000 links, p50, ms | 5.1, 5.4, 9.5 | 17, 19, 20 | 8.2, 8.7, 16 |
| The same, p99, ms | 32, 16, 37 | 29, 32, 37 | 69, 58, 61 |
| Idle link, both ends, KiB | 25 | 18 | 90 |
| Idle link, both ends, goroutines | 2 | 2 | 12 |

A lone frame costs three reads and writes in every variant: the write, the read, and the read that finds the
socket empty before the goroutine parks. The floor is two, and Go's poller does not offer it.

The guess was that a direct write would be best for a broadcast, because it saves a wake-up for each link. It
is the worst. A write on loopback also runs the receiver's network stack, about 20 µs here, and one goroutine
pays that 300 times in sequence while holding the caller's lock; short-lived goroutines spread it over the
cores. A direct write wins only for a lone frame on an idle machine with several cores, by about 20 µs a hop.
On one core, which is what a saturated node has, the three are equal.

gRPC takes 3.6 times the memory of a link: 3.9 GiB against 1.1 GiB for a full mesh of 300 nodes, extrapolated
from the table. It remains the transport for requests and artifacts.

## Handshake

| Key exchange | CPU for one link, both ends, on one core, ms | Idle link, KiB |
|---|---|---|
| X25519 with ML-KEM, Go's default | 1.83, 1.86, 1.59 | 28 |
| X25519 (chosen) | 1.28, 1.53, 1.41 | 24 |
| P-256 | 1.30, 1.47, 1.01 | 24 |

Leaving out ML-KEM gives up protection against a future quantum computer that decrypts recorded traffic. It is
one line in `newTLSConfig`. P-256 is within the noise of X25519. Ed25519 certificates would save about 90 µs a
link, going by the standard library's benchmarks (sign 29 against 42 µs, verify 68 against 83 µs), and were not
built. The profile has no single large item: signature checks take 15%, system calls 13%.

A full mesh of 300 nodes therefore costs about 60 CPU seconds, 0.2 s for each node. Both directions of a pair
share one connection, which halves that. Two nodes that dial at once keep both connections, because closing one
would lose or reorder frames. To make that rare, `Connect` lets the node with the lower name dial first: 60 nodes
that all called it at once had 1.000 links for each pair after 0.56 to 0.67 s (`BenchmarkConnectFullMesh`).

After TLS the server sends a verdict, which adds a round trip to each dial. Without it, a TLS 1.3 client learns
of a refusal only at its first read, and only as `bad certificate` or `no application protocol`.

## Silent links

Heartbeats on every link would be 180,000 frames a second at 300 nodes and a period of 500 ms. A ping after each
frame that has no answer would add two frames to every exchange, since an acknowledgement is never answered.
Neither was built.

Instead every frame echoes the last sequence number received from that peer, so the answers of the layer above
prove the path for 16 bytes. Only a second send while an echo is overdue, normally a retransmission, starts a
monitor. It pings after 200 ms, and pings through three other nodes after 700 ms. Frames take a relay only after
a pong has come back through it, so a dead or paused node attracts no relayed data.

`TestMeshRelaysAroundFaultAndReturns`, one run under the race detector, retransmitting every 5 ms:

| Fault | Request and response delivered after, s |
|---|---|
| The fastest two of the four cases (both directions, each single direction, before any dial) | 0.85, 0.85 |
| The slowest two | 1.45, 1.55 |

Traffic returned to the direct path 0.07 to 0.30 s after the fault ended. In that test a dial fails at once; one
whose SYN is dropped takes up to 2.5 s to fail, which delays the return but not the relaying. A caller's first
retransmission timeout adds to the detection time. The relay's own link to the destination is never relayed, so
a path of three hops is not found.
