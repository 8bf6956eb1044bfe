# An engineer 150 ms away

## Method

The kernel at hand had no `netem`, and a delaying TCP proxy hides the two costs that mattered: the handshake and slow start. `bench --round-trip 150ms` therefore joins two network namespaces with TUN devices, and delays each IP packet.
`bench distance` has 4,000 threads on 8 nodes, and `bench compile --nodes 4 --files 4 --libraries 1 --warm --edits 1` is small, so that round trips dominate. The host was busy, with a load of 50 to 120. Round trips were counted in a log of every RPC.

| Version | Attach, ms | Hit to stack and locals | Step to the same | Pause to the same | Cold build, s | Warm | One edit | `ninja`, one edit |
|---|---|---|---|---|---|---|---|---|
| 814fc310, three runs | 1,259, 1,287, 1,294 | 719, 727, 723 | 416, 431, 424 | 408, 428, 430 | 9.2, 13.7, 10.5 | 6.6, 8.0, 6.8 | 3.6, 5.2, 3.9 | 0.5, 0.8, 0.7 |
| Before these changes | 1,271 | 556 | 267 | 393 | 10.0 | 6.8 | 4.2 | 0.8 |
| Overlapping handshakes and lookups | 1,139 | 576 | 269 | 421 | 9.5 | 5.7 | 3.0 | 0.7 |
| Also compression, and the early stream | 989 | 141 | 213 | 379 | 9.0 | 5.7 | 3.2 | 0.7 |
| **Also small rebuilds without the pool,** three runs | 950, 1,015, 976 | 132, 149, 142 | 206, 213, 207 | 367, 399, 382 | 7.9, 9.2, 8.3 | 5.5, 6.1, 5.5 | 0.7, 1.0, 1.0 | 0.6, 0.7, 0.6 |

The first and last rows alternated. Each debugger figure is the median of three sessions.

## Round trips

| Operation | Before | Now | What is left |
|---|---|---|---|
| Attach with a breakpoint | 8 | 6 | TCP, TLS, admission; revocations with the lookup; status, program and stream; breakpoints |
| Hit to stack and locals | 3.5 | 0.5 to 1 | One message, as long as it fits TCP's window |
| Native frames of a thread | 2 | 1 | |
| Ninja build until its client has joined | 15 | 8 | Four as above; nodes; upload; submission; join |
| First download | 6 | 1 or 2 | A lookup for each further controller |

- **The locals already followed the stop,** so the guess was one round trip. It was 3.5, because after an idle second TCP starts again with ten segments, and the snapshot needed four windows. zstd now compresses the debugger's calls.
  Putting the hit thread into the summary was rejected, because editors ask for the thread list before any stack. A much larger build still needs a round trip for each doubling of its snapshot.
- **A Ninja build has four connections,** and each began its five round trips only when it was first needed. They now start together and share their routes.
- **The first lookup** no longer waits for the revocations. It reveals only a build's id, and its answer is discarded unless the controller then proves not to be revoked.
- **A small rebuild** of known tools submits no build. Starting the commands at once and adopting them into a later build would keep it attachable, but then whether a build exists would depend on timing.
  A script or `--remote` program keeps the pool, since it may be the user's own and crash or hang. So do `--json` and `--detach`, which print a build's id. Such a rebuild takes about 3 s here.

## Not removed

- The admission after the TLS handshake. gRPC sends nothing before the server's first frame, and `crypto/tls` sends none before it has the client's certificate.
- A pause has no hit, so its locals take a further round trip.
- In a new build directory, the first answer about the user's files takes 1.2 s of slow start, and checking the cache then asks for about ten directories in turn. Both happen once for a build.
- Each edge costs a round trip for its spawn, one for its first step and one for its download, and the end of a build two.
- Attaching to a Ninja build also downloads its targets and manifests. That was not measured.

The tests make a fake server withhold one answer until the other request has arrived, so they count round trips without a clock: `round_trips_test.go` in `client` and `debugger`.

## An independent test

It found nothing. A small rebuild without a build was tried with an error, `--env`, `--map-paths`, `--targets-only` and `--share`. An object that it compiled from an excluded header stayed off the nodes in later builds with `--label`.
`--json`, `--detach`, `--label` and `allstop debug` still submitted a build, and a breakpoint on its rule stopped. The locals of a stop were right after `restart`, a reverse step, a step and a change of thread. All of this ran on loopback, without a delay.
