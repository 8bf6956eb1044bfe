# Design review

## Problem

The packages were written in parallel, so each could be consistent in itself and still repeat another, use other words, or
import the wrong way. **A model made this review**, without having written the code. It read the package comments, the import
graph, the list of all identifiers and the paths of a breakpoint and a message; it did not read every file. Its tools were
`deadcode`, `go fix -diff`, a search for runs of six equal lines, and a search for schema fields that nothing reads.

## Findings that led to a change

| Finding | Change |
|---|---|
| No import went the wrong way, but no test checked that, and the package table omitted 12 packages. | `test/architecture` reads the layers from the table in `docs/architecture.md`. An import of `transport` added to `dap` makes it fail. |
| `shard` was documented as pure, but only `epoch` and `snapshot` were checked. | The purity test covers all three. |
| A breakpoint began in `node/host.go`, among steps and logpoints, and went up and down `gate.go`. The page skipped `debugserver` and `debugger`, so the reader could not get from the node to `epoch`, or from there to `dap`. | `node/stop.go` has a node's part in order. `step.go` and `breakpoints.go` have the rest. The page lists every hop, and a test checks that the functions exist. |
| A message passed four files of `node`. `sendMessage` and `receiveMessage` there only waited, and delivery was a case in a switch. | `node/messages.go` and `shard/messages.go`, both in order; `waitToSend`, `waitToReceive`, `deliverMessage`. |
| `shard/release.go` handled both envelopes and the coordinator's events. | `shard/events.go`. |
| Seven packages had their own one-slot signal channel, and nine their own cancellable sleep. | `wakeup`. |
| Two copies of the `fsync` of a directory, and two synced atomic writes. That of `cluster.json` did not sync its directory. | `durablefile`. |
| About 200 functions had a name of one word (`finish`, `advance`, `release`). Some names were metaphors (`victim`, `surrender`, `dismiss`, `judgeNodes`, `world`, `dealer`), and `verdict` had three meanings. Comments had code "say", "tell" and "give up". | Renamed. `verdict` now means only the failure detector's decision, as in the manual and its metric. |
| `EnvelopeHeader.from_thread` went into every report and was never read. | Removed. |

`deadcode -test` found nothing. Without `-test` it lists only test support.

## A second review, of every file in nine packages

Another model read every non-test Go file of `transport`, `artifact`, `coordinator`, `eventlog`, `membership`, `shard`, `command`,
`fanout` and `bench`, and the programs of `bench`. Of their tests it read only a few. A search for runs of six equal or equally
shaped lines, without imports and generated code, gave 54 pairs in the repository. Four were product code with the same logic, and are merged.

| Finding | Change |
|---|---|
| `Remote.WriteArtifact` returned the reference that the request for the third copy was still encoding. A test changed it, and 2 of 6 runs of the package had a data race. No caller in the product changes it. | It returns another one. The new test failed 7 of 10 times under `-race` before. |
| Three flags of `bench` divided by zero, and a positional argument discarded the flags behind it. | `checkFlags` requires a positive number unless it lists the flag. |
| A node logs an error for a failed recovery that a later generation supersedes. The loss of an owner with its backup logged none. | The coordinator, which alone knows that a failure is final, logs the error. |
| `coordinator` and `artifact` each had a rendezvous hash. Only the store's is persistent: the shard table records backups, and nothing derives them again. | `membership/rendezvous.go` has the store's, and a test fixes its placements. Mixing each name's hash for each score made `BenchmarkGrowBuild` about 10% slower, so `Candidate` mixes it once: 30.6 ms before and 29.8 ms after at 1,000 nodes (medians of 7). |
| Copies of the decoding of a frame, an encoded message, one goroutine for each peer, the test for a closed channel, and the coordinator's waits and stored messages. | `Link.ReceiveMessage`, `RawMessage`, `PeerWorkers`, `wakeup.IsClosed`, `coordinator/wait.go` and `stored.go`. |
| Six files had a second job, and about 25 functions had no noun. | Split and renamed. |

## Other failures in a build's error

A failure collected with `check = False` is often why `main` fails later, and the error did not mention it
([debugging-trial.md](debugging-trial.md)). The coordinator now appends the count and the first of the failures that the error
does not quote. A separate field would have needed code in each front end; a suffix reaches them all.
`--report-on-failure` selects its page by searching the error, and with the suffix it would have selected the collected failure. So
`BuildEnd.other_failures_size` marks where the suffix begins.

The count can be too low: the coordinator decides when `main`'s result arrives, and another shard's event may still be in flight.
Waiting for it would delay every failed build behind its slowest node.

## Shards that moved among failing nodes

On 600 overloaded machines, 11 of 40 builds stalled without an error while a few nodes were declared dead again and again.
No logs survive. Reading found no frame, assignment or lease that is never retried, and no local build hung once its faults
had ended. The local logs did show a livelock. Placement prefers the node with the fewest shards and the least load, which
is the one that has just lost them all. One shard changed its owner seven times in 29 s, among five nodes that kept pausing.

The registry now keeps an instability for each node, which rises during a silence and decays afterwards. A node with more than
twice the median ranks last, as an owner and as a backup. The first version was a flag that lasted a minute, ignored if most nodes had
it. One short silence of 20 of 30 nodes turned it off, and a build took 32 s.

The test ran `bench/typical.star` with 200 threads on 15 of 30 nodes, four builds at a time. Four nodes paused for 3 to 6 s repeatedly. Both
versions ran at once on the same 8 cores of one busy machine, for three rounds of 50 s:

| | Builds completed | Median duration | Longest | Changes of owner, all rounds |
|---|---|---|---|---|
| Before | 23, 28, 19 | 8.4, 8.0, 10.8 s | 18.1, 15.2, 21.9 s | 111 |
| After | 41, 38, 41 | 5.0, 4.3, 4.3 s | 8.5, 13.8, 15.2 s | 29 |

This is not proved to be the cause on 600 machines. A build that may use every node still grows onto the unstable ones.

## A format that changed without its version

Pin records grew from 45 to 53 bytes under store version 1. An upgraded node would have skipped all old pins as damaged, and then deleted
its synced artifacts. The version is now 2, so the node refuses the old store and changes nothing.

## Left as it is

| What | Why |
|---|---|
| One-word methods of an external interface or an RPC (`Read`, `Pause`), `Close`, `New`, and some whose receiver is their noun (`Session.Send`, `Group.Freeze`, `Thread.Run`) | The first are fixed by the interface. The last are a remaining deviation from the verb-and-noun rule, as are those of `test/harness` and `test/dapclient`. |
| "got 0 arguments, want 1" in `guard` | It must equal Starlark's own message. |
| "deposed", "witness", "ballast", "linger" | Established terms of consensus, of Go's collector and of sockets. |
| Three formats of labels | They are a flag's syntax, a debugger variable and a Starlark dict. Merging them changes output. |
| `b-%d` in the messages of four packages that run on members | `client.FormatBuildID` is in a layer that they must not import, and a package for one format is more code than the copies. |
| Two `cleanPath` functions | One accepts the root, for globs; the other must refuse it. |
| `artifact`'s own `fsync` calls and temporary files | They batch syncs, and tests inject failures there. |
| Test helpers of a few lines in several packages (`waitUntil`, `requireCode`, `readFile`, `runInBackground`), and those of `test/faults` | Most wrap one testify call. The fault suite must not import the product. |
| Own buffer pool for gRPC | gRPC's public pools clear every buffer. |
| Own reading of `/proc` in `command` | A freeze polls it as often as every 100 µs, and needs each thread's children. |
| Own DAP framing | `go-dap`'s reader cannot answer an oversized or malformed request and continue. |
| Own ignore rules on top of `doublestar` | They also decide whether a credential may be uploaded. |
| Own atomic write | It must also work on Windows, and create a file without replacing one. |
| `WorkspaceManifest` and `TreeManifest` | They are [different concepts](one-concept-once.md#two-manifests), and both are released. |
