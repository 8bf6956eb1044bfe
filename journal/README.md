# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed.
Figures here date from their entry; [Performance](../docs/performance.md) has the current ones. Read [Architecture](../docs/architecture.md) first.
[bugs](bugs) has one file for each bug: how it showed, its cause, its fix and its test. Bugs with one cause or one fix share a file, to which their other ids are symbolic links.

## Start here

| Entry | Subject |
|---|---|
| [execution-model](execution-model.md) | How a Starlark thread stops and is inspected, without a fork of the interpreter |
| [shards](shards.md) | Why threads are addressed and recovered in groups |
| [epoch-protocol](epoch-protocol.md) | The all-stop protocol, and what makes a stop complete |
| [event-log-replication](event-log-replication.md) | The replicated log behind recovery and replay, and its cost |
| [message-path](message-path.md) | Why messages go through routers, after direct links collapsed on 600 machines |
| [control-isolation](control-isolation.md) | The queues in which stops waited behind data |
| [ninja-engine](ninja-engine.md) | Why the client is Ninja, after a design that planned on the pool gave wrong results |
| [user-files](user-files.md) | How a command on a node sees the user's own files, and why its result can be trusted |
| [shared-cache](shared-cache.md) | One cache for all users and directories, and the ways in which a directory leaks into an output |
| [simulation](simulation.md) | The real daemons under a seeded scheduler, and what that found |

## Still open

[Performance](../docs/performance.md) has the figure for each missed target.

| What | Entry |
|---|---|
| On 480 busy machines, 1 to 5 stops in 100 are partial, and the goal is 1 in 1,000. An attach at a cold start can take over 1 s. | [stops-at-full-size](stops-at-full-size.md), [cold-attach](cold-attach.md) |
| A light user's commands get half of a core beside message-heavy builds, and those of the same user a fifth. Each edge of a chain costs 20 ms more than with `ninja`. | [fair-shares](fair-shares.md#left-open), [pool-scheduling](pool-scheduling.md#short-edges-on-the-client) |
| An edge costs the daemons more CPU time than its target. No one part is worth a redesign. | [command-cost](command-cost.md#what-is-left), [user-files](user-files.md#cpu-time-of-an-edge) |
| A build from a warm cache is about as fast as with `ccache`, and the target is twice as fast. That needs lookups without threads, and a faster start of a build. | [shared-cache](shared-cache.md#the-cost-of-a-hit) |
| A small rebuild runs on the client without asking the cache, even after a switch of branches. | [ninja-pool](ninja-pool.md#where-an-edge-ends-first) |
| Without a cgroup, a local process that `sudo` has started cannot be frozen, so the stop stays partial. | [in-place-commands](in-place-commands.md#left-open) |
| A process that its own command traces can get `EINTR` from the recording. ARM64 is untested. | [transparent-recording](transparent-recording.md#left-open) |
| The first step back in a long history waits for a whole rerun. | [reverse-execution](reverse-execution.md#the-first-step) |
| A few Starlark operations on huge values have no safe point. | [runaway-threads](runaway-threads.md#what-remains) |
| On a host that stalls processes for over 150 ms, storms split and their tests fail. The signal freezer can then also seize a process just as LeakSanitizer needs it. | [test-reliability](test-reliability.md#injected-stalls-instead-of-busy-loops) |
| A partial stop just after a failover can lack the newest threads of a node that has not answered, and says so. | [K1](bugs/K1.md) |
| A running build can exceed its owner's quota of stored bytes. | [people-before-ci](people-before-ci.md#left-open) |
| Tracing limits a Make to about 110 small recipes a second. | [make](make.md#the-cost-of-tracing) |

## Threads and nodes

| Entry | Subject |
|---|---|
| [node-structure](node-structure.md) | The gate, scheduler, executor and shard hosts as separate parts; explicit effects |
| [interpreter-isolation](interpreter-isolation.md) | The interpreter in the node, against one process for each build |
| [runaway-threads](runaway-threads.md) | How a runaway thread fails alone |
| [flat-memory](flat-memory.md) | Histories on disk, charging each build for its memory, and turns with large values |
| [build-limits](build-limits.md) | Refusing a build at its limits |
| [limit-tests](limit-tests.md) | Which limits have which test, and which have none |
| [pool-scheduling](pool-scheduling.md) | Real builds on 600 machines: placement, priorities, and shares between users |
| [fair-shares](fair-shares.md) | Light users by their demand on the whole pool, and batching packets beside their commands |
| [people-before-ci](people-before-ci.md) | Fair admission, low builds that yield their slots, quotas and `top` |
| [user-groups](user-groups.md) | Groups in certificates, and sharing from the start of a build |
| [build-time](build-time.md) | The order of commands, which threads move, and fair shares |
| [placement-cost](placement-cost.md) | Quadratic work in the coordinator |
| [wakeups](wakeups.md) | The cost of a mostly idle node |
| [local-scheduling](local-scheduling.md) | Why the members of a local cluster share one session |

## Stops

| Entry | Subject |
|---|---|
| [freeze-confirmation](freeze-confirmation.md) | Confirming that commands are frozen |
| [stop-latency](stop-latency.md) | The roofline of a stop, and the figures of the first complete version, 9aba816 |
| [stop-tail](stop-tail.md) | The slowest node of a stop, and split storms |
| [coalescing](coalescing.md) | One rule for concurrent hits, and a marker in place of a wait |
| [stops-under-loss](stops-under-loss.md) | Pings and TCP's timeout under packet loss |
| [directive-pacing](directive-pacing.md) | The packets of a stop, and a budget of its own |
| [slow-nodes](slow-nodes.md) | Why nodes are late, leaving them, and replay during a stop |
| [late-reports](late-reports.md) | Every report of 2,500 stops on 300 machines, split by phase, and four remedies that gained nothing |
| [stops-at-full-size](stops-at-full-size.md) | What made stops partial on 480 machines, the changes against that, and what is left |
| [report-timing](report-timing.md) | How a late report records its cause |
| [lag-verdicts](lag-verdicts.md) | A node is blamed only for its own delay |
| [saturated-agent](saturated-agent.md) | What a stop waits for inside an agent whose core is saturated |
| [saturated-nodes](saturated-nodes.md) | Leaving a machine that cannot carry its share |
| [cold-attach](cold-attach.md) | Where an attach spends its time while 40 builds start, and finding a coordinator without Raft |
| [idle-level](idle-level.md) | What a member keeps after its load has ended |
| [debug-state-copies](debug-state-copies.md) | Resumes and breakpoints during a Raft election |
| [coordinator-loop](coordinator-loop.md) | One event loop for a coordinator |
| [stop-roofline](stop-roofline.md) | The hops and packets from a hit to the picture, beside a bare barrier; listing 4,000 stacks |
| [snapshot-path](snapshot-path.md) | From the last report to `stopped` |
| [controller-memory](controller-memory.md) | Collecting between stops, against a heap floor |
| [session-load](session-load.md) | Why 40 sessions slow another build on one host |
| [ends-and-listings](ends-and-listings.md) | `wait` before the commands were dead, and the threads of a silent node that a stop omitted |

## Network and failures

| Entry | Subject |
|---|---|
| [link-transport](link-transport.md) | Framed TLS against gRPC streams |
| [peer-layer](peer-layer.md) | One way to reach a node, and what the simulation found in it |
| [pool-traffic](pool-traffic.md) | The traffic of `bench pool`, overload under CPU quotas, and profiles of daemons |
| [group-commits](group-commits.md) | The packets of a busy node, and committing its logs together |
| [zone-at-peak-load](zone-at-peak-load.md) | What the recovery of a zone waits for in a full pool |
| [overload](overload.md) | The collapse on 600 machines |
| [controller-replication](controller-replication.md) | Raft, and controllers with empty or old disks |
| [failure-detection](failure-detection.md) | Heartbeats, and when a node counts as dead |
| [client-failover](client-failover.md) | How a client leaves a silent coordinator |
| [log-failover](log-failover.md) | The log of a build across a failover |
| [impaired-nodes](impaired-nodes.md) | Nodes that are short of disk or memory, or reach no other node |
| [absent-clients](absent-clients.md) | Telling a client that sleeps from one that has exited, and waiting for the controllers |
| [client-exits](client-exits.md) | Cleanup after a dead client, slow links, and what editors send |

## Artifacts

| Entry | Subject |
|---|---|
| [artifact-store](artifact-store.md) | Replication, repair and transfer speed |
| [recomputable-artifacts](recomputable-artifacts.md) | One unsynced copy, compression, trees and routers for the files of a Ninja build; eviction and sparse files |
| [workspace-selection](workspace-selection.md) | Asking Git for the files, matching its patterns, and writing every output |

## Commands, Ninja builds and tests

| Entry | Subject |
|---|---|
| [ninja-pool](ninja-pool.md) | Which commands are understood; edges and tests as threads that the client drives; acceptance, installation and failures |
| [test-runner](test-runner.md) | `allstop test`: the outcomes of CTest and Meson, the order of tests, seven real suites, and the evidence on the next day |
| [remote-execution-api](remote-execution-api.md) | `allstop bazel` and `allstop reapi`: actions as commands on the user's files |
| [actions-as-programs](actions-as-programs.md) | Why Bazel's action is run like a test, and not like a compiler |
| [lost-threads](lost-threads.md) | Retiring all shards of a Ninja or test build that has lost one |
| [client-agent](client-agent.md) | The client as a member of its build: calls that run once, its part in stops, and its death |
| [hidden-edits](hidden-edits.md) | Edits that kept a remote edge up to date, and Cargo's generated sources |
| [local-crashes](local-crashes.md) | Why an unobserved crash has no stack, and the two ways to get one |
| [in-place-commands](in-place-commands.md) | Freezing the client's own commands, with daemons, terminals, debuggers and sanitizers |
| [command-isolation](command-isolation.md) | Namespaces, the memory limit, and freezing without signals |
| [command-limits](command-limits.md) | Fork loops and full disks: sampling, kernel limits, and a kill only when the disk is short |
| [transparent-recording](transparent-recording.md) | No `EINTR` from interception; 32-bit programs, long paths, and hosts that have a listener |
| [command-cost](command-cost.md) | The CPU time of a command: verifying inputs by their page table, smaller gains, and what is left |
| [recording-cost](recording-cost.md) | A memo of lookups inside GCC, and where the CPU time of an edge goes |

## Debuggers

| Entry | Subject |
|---|---|
| [debug-adapter](debug-adapter.md) | The DAP adapter |
| [real-clients](real-clients.md) | What real editors revealed |
| [post-mortem](post-mortem.md) | The cut of a failed build, dumps, and the cost of keeping ended threads |
| [reverse-execution](reverse-execution.md) | Steps back by one rerun and an undo log |
| [native-stacks](native-stacks.md) | Reading frozen processes, the choice of an unwinder, and listings |
| [failed-commands](failed-commands.md) | Timeouts that freeze, core files, and the copy-on-write shell |
| [html-report](html-report.md) | What the HTML report contains, and its filter |
| [debugging-trial](debugging-trial.md) | A newcomer debugs a broken build |

## Operation

| Entry | Subject |
|---|---|
| [security-model](security-model.md) | Identity, authorization and limits |
| [deployment](deployment.md) | Following the deployment page |
| [trace](trace.md) | The timeline of a build |
| [build-output](build-output.md) | Warnings, progress and the critical path from the trace |
| [logged-spans](logged-spans.md) | Warnings and spans exactly once, through the event log |

## Verification

| Entry | Subject |
|---|---|
| [model-checking](model-checking.md) | Simulations and Promela models |
| [typed-ids](typed-ids.md) | Types for builds, terms, epochs and nodes in generated code, and less of that code |
| [fault-suite](fault-suite.md) | The independent fault suite, its mutants and its runs |
| [ninja-parity](ninja-parity.md) | The independent comparison with Ninja: scenarios, random graphs, faults and real projects |
| [network-faults](network-faults.md) | Partitions, packet loss and delay on real packets, and what they found |
| [black-box-audit](black-box-audit.md) | The independent check of the interface |
| [second-audit](second-audit.md) | The independent check of Ninja builds, the cache, native inspection and replay |
| [third-audit](third-audit.md) | The independent check of local edges, the shared cache, tests and upgrades |
| [final-promise-check](final-promise-check.md) | The independent check of stops, hits, messages and artifacts under group failures |
| [outside-assumptions](outside-assumptions.md) | The code against the documents that it relies on |
| [one-concept-once](one-concept-once.md) | Directory names that a reader guesses, one cache of digests, and why two manifests remain |
| [design-review](design-review.md) | The review of structure and vocabulary |
| [test-reliability](test-reliability.md) | Intermittent test failures and their causes |
| [intermittent-tests](intermittent-tests.md) | Why full runs failed one test each, and how CI schedules tests |
| [slow-host-failures](slow-host-failures.md) | The cause of each failure of a full run on a slow host |
| [new-user-and-upgrades](new-user-and-upgrades.md) | The manual followed by a new user, and upgrades with the released binaries |
| [suite-time](suite-time.md) | The time of `go test ./...` on two cores |

## Superseded

These describe designs that have been replaced. Their measurements explain why.

| Entry | Subject | Superseded by |
|---|---|---|
| [ninja](ninja.md) | Running Ninja manifests: what is out of date, scheduling, and outputs | [ninja-engine](ninja-engine.md) and [ninja-pool](ninja-pool.md) |
| [ninja-rebuilds](ninja-rebuilds.md) | Stale outputs of Ninja builds, and the time of one edit and of a cached checkout | [ninja-engine](ninja-engine.md) |
| [ninja-fidelity](ninja-fidelity.md) | Concurrent writes, permissions and ignored files in Ninja builds | [ninja-pool](ninja-pool.md) and [user-files](user-files.md) |
| [cold-builds](cold-builds.md) | Cold Ninja builds: idle nodes, priorities, prefetching, and the cost of interception | [ninja-pool](ninja-pool.md) and [recording-cost](recording-cost.md) |
| [command-views](command-views.md) | Trees at their real paths, and recording what a command uses: seccomp against FUSE | [user-files](user-files.md); the choice of seccomp stands |
| [listings-without-lookups](listings-without-lookups.md) | How a listing showed placeholders, and what replaced it |
| [preloaded-library](preloaded-library.md) | Recording lookups inside the compiler: its gain, and why it was removed | [recording-cost](recording-cost.md) |
| [action-cache](action-cache.md) | Keys, dependencies and storage of cached results | [shared-cache](shared-cache.md), for Ninja edges; the rest stands |
| [artifact-routes](artifact-routes.md) | Tunnels, proofs of absence, and the load on a holder | [peer-layer](peer-layer.md), for the choice of a path; the rest stands |
| [slow-outliers](slow-outliers.md) | Leaving the slowest machines by the rank of their reports | [lag-verdicts](lag-verdicts.md) and [saturated-nodes](saturated-nodes.md) |
| [packets](packets.md) | The cost of a message on a busy node | [message-path](message-path.md) |
| [grid](grid.md) | Aggregating scattered messages, and the Pool at its full rate | [message-path](message-path.md) |
| [fan-out](fan-out.md) | Flat against tree fan-out | The flat broadcast of [directive-pacing](directive-pacing.md) |

## Rules in place of guesses, quorums and native breakpoints

| Entry | Subject |
|---|---|
| [call-matching](call-matching.md) | A repeated call is identified by its site and occurrence |
| [command-volumes](command-volumes.md) | A node's shortage never changes a result |
| [watched-commands](watched-commands.md) | Every command is watched for shortages |
| [values-of-the-client](values-of-the-client.md) | A test sees the owners, link counts and inodes of its client |
| [review-of-watched-commands](review-of-watched-commands.md) | Ordinary programs under the watch, and a review of what was called impossible |
| [review-of-late-fixes](review-of-late-fixes.md) | The tracing of Make against plain Make, expanded paths of excluded files, and a step into a continuation |
| [undecidable-cases](undecidable-cases.md) | What a pool or a stop cannot know |
| [declared-pool-history](declared-pool-history.md) | A pool's history is declared |
| [ends-of-the-rules](ends-of-the-rules.md) | How each of 52 wrong answers ended, the lines that this took, and real projects |
| [tests-on-nodes](tests-on-nodes.md) | What a test gets on a node, and when it moves to the client |
| [ending-a-test](ending-a-test.md) | One routine ends a test |
| [unobserved-copies](unobserved-copies.md) | Copies of excluded files by Ninja, a configuration or another build |
| [exclusion](exclusion.md) | Exclusion: two rules in place of searches and scanners |
| [exclusion-by-real-path](exclusion-by-real-path.md) | One decision for every file that leaves the client |
| [frozen-log-and-two-clocks](frozen-log-and-two-clocks.md) | A frozen log, two clocks and one budget for a stop |
| [published-artifacts](published-artifacts.md) | A record publishes an artifact, and a pin does not |
| [handover](handover.md) | Threads leave a live node without a gap |
| [group-checks](group-checks.md) | Fault checks made strict again, and another checker's record of failures in groups |
| [group-failures](group-failures.md) | Copies that survive two nodes, a zone or all spot nodes |
| [group-remainders](group-remainders.md) | Zones of controllers, the last waits, and failures in groups on a quiet host |
| [log-quorums](log-quorums.md) | Where event logs live |
| [recovery-time](recovery-time.md) | The waits before a recovery, and its times after a zone is lost |
| [replay-task](replay-task.md) | Logged positions, so that no stop waits for a replay, and a memory budget for replays |
| [native-breakpoints](native-breakpoints.md) | Breakpoints in native code |
| [shown-crashes](shown-crashes.md) | The result of a command whose run is lost after the stop at its crash |
| [optimized-code](optimized-code.md) | Where breakpoints, values and steps differed from GDB's in optimized programs |
| [interrupted-writes](interrupted-writes.md) | Writes that a breakpoint or a stop had shortened |
| [first-failure](first-failure.md) | Stops at crashes, core files without a second run, and repeated tests |
| [forced-sigtrap](forced-sigtrap.md) | Traps that keep a program's mask and handler of `SIGTRAP` |
| [native-steps](native-steps.md) | Steps and logpoints in native code, and hits that come together |
| [native-review](native-review.md) | An independent test of native debugging, against GDB and under faults |
| [native-names](native-names.md) | How a condition resolves a name, and where debug information cannot decide |
| [committed-hits](committed-hits.md) | Why a hit is backed up before a stop shows it |
| [instruction-lengths](instruction-lengths.md) | Why a breakpoint executes no instruction of uncertain length |
| [staged-sources](staged-sources.md) | Which source a native breakpoint means |
| [stop-packets](stop-packets.md) | Fewer packets and goroutines in a stop |
| [turns-in-steps](turns-in-steps.md) | What decides that hits share a stop |
| [output-backups](output-backups.md) | A command returns once its outputs have a backup |
| [sufficient-holders](sufficient-holders.md) | One test of whether a set of copies survives every tolerated failure |
| [local-observation](local-observation.md) | Observing local compilations, dating removals, and daemons under the filter |
| [compiler-launchers](compiler-launchers.md) | Observing compilations behind `ccache`, `distcc` and `sccache` |
| [rebuild-rules](rebuild-rules.md) | Two rules for rebuilds |
| [thread-states](thread-states.md) | Explicit states of a thread |
| [zone-enforcement](zone-enforcement.md) | Zones of a new pool, and of routers |
| [zone-loss-on-machines](zone-loss-on-machines.md) | The loss of a zone on separate machines, and stops there beside the release |
| [make](make.md) | Make as one build: scripts in `PATH`, and a jobserver with loans |
| [make-parity](make-parity.md) | Make's tokens, standard input and endings |
| [path-maps](path-maps.md) | Prefix maps for a team's cache |
| [stop-phases](stop-phases.md) | Where a stop spends its time on two-core machines, and the designs against that |
| [where-the-time-goes](where-the-time-goes.md) | The main job on 480 machines beside its limit: phases, tail, and why the last nodes were last |
| [stops-on-300-machines](stops-on-300-machines.md) | Stops beside the bare barrier and the release, on separate machines |
| [distant-engineer](distant-engineer.md) | The round trips of a debugger and of a build at 150 ms |
| [listing-cost](listing-cost.md) | What a listing of stacks waits for: native frames, not JSON |
| [large-builds](large-builds.md) | A build of 65,000 commands: the benchmark, and what saturates first |
| [ninja-on-480-machines](ninja-on-480-machines.md) | What the Ninja form of that build waited for |
| [earlier-figures](earlier-figures.md) | Measurements that the manual no longer has |
