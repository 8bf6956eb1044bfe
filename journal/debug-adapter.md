# The debug adapter

Figures come from one 32-core AMD EPYC virtual machine that other jobs loaded heavily (load average 30 to 140), so compare only
within a table. The build has 4,000 threads, each six frames deep, on four node processes. Every listing follows a new stop.

## Listing 4,000 stacks

Helix requests every stack, one after another, at every stop, so the cost of one round trip through the adapter is multiplied by 4,000.
The snapshot is already local; what remains is how a response reaches the pipe.

`go test ./test/dap -run '^$' -bench Listing`, in milliseconds. The variants alternated; each figure is the mean of 4 or 5 listings.

| Variant | Sequential | Pipelined |
|---|---|---|
| A. Another goroutine writes each response | 950, 1,121, 1,062, 1,224, 1,133, 1,102 | 70, 81, 83, 81, 77, 85 |
| B. The reading goroutine writes, but not while another request is buffered (commit bf4f59e) | 609, 513, 561, 724, 631, 508 | 121, 143, 125, 136, 177, 172 |
| C. B without the takeover timer described below | 492, 580, 609 | 111, 134, 125 |
| D. B, with another goroutine writing while requests are buffered | 577, 627, 605 | 102, 79, 76 |
| **E. The reading goroutine writes each response at once** | 499, 593, 632, 616, 648, 585 | 75, 80, 83, 81, 101, 82 |

- Not waking a second goroutine (A to E) nearly halves the sequential time.
- **Wrong guess:** batching (B) was meant to speed up pipelined requests, and made them 1.7 times slower. The likely cause is that the client
  idles while the adapter encodes a batch, and the adapter then waits while the batch passes through a 64 KiB pipe. D recovers that and is no
  better than E, which has less code.
- Writing on the reading goroutine deadlocks with a client that writes all its requests before it reads. A timer therefore starts
  a new reading goroutine when a write has blocked for 20 ms. Its cost (B against C) is below the noise.

Much of the sequential figure is the Go test client, which passes each response between goroutines. Later, at load average 70, E took 480, 525 and 522 ms
with that client (pipelined: 125, 140, 104). A single-threaded Python client with blocking reads took 318, 320, 362, 319, 249 and 201 ms,
against 204, 159, 276, 178, 98 and 174 ms for as many requests that the adapter refuses at once.

## The response to continue

A response must precede the `stopped` event that it causes, but the next stop can overtake the coordinator's answer, which waits for Raft. Three options were
considered, and only the last was built:

- Respond before sending the request. A refused resume, such as a stale one, could then not be reported.
- Hold events until the answer arrives. That puts Raft on the path to `stopped`.
- Let the event that ends the epoch write the response, and the answer only an error. The order then holds by construction, and
  the response, the expiry of ids and `continued` are one step under one mutex.

The last option answers before the resume is saved. A session therefore repeats its last resume if, after a failover, the successor
still shows that epoch.

## Partial stops in real editors

An editor can inspect several threads only after `allThreadsStopped`, which also marks unreachable threads as paused. The adapter sends it anyway, and after the
first `stackTrace` response sends `continued` for each thread that is not stopped.

For a node that dies during the stop, the first version sent `invalidated` to VS Code and repeated the correction after the next `stackTrace`. In code-server 4.114
this showed the unreachable threads as paused in one run. In another, after an earlier correction, it showed every thread as running, and VS Code
requested no stack at all. Sending `continued` for all threads and then the whole stop again was right in all three runs, and in nvim-dap. It costs a jump
of the selection back to the thread that stopped. Unknown clients get neither sequence: for them `allThreadsStopped` equals `complete`.

The same trial found two silent failures. VS Code ends a session without a message if the adapter's binary is not on its `PATH`, so the extension runs
`allstop version` first. A launch whose labels no live node had showed nothing, so a session now prints the build's waiting reason.

| Editor | Run against the real adapter |
|---|---|
| code-server 4.114 | F5 without a configuration at 4,000 threads, step, messages, continue; attach from the list; a node killed during the stop |
| Neovim 0.12.2 with nvim-dap | Breakpoint; a node killed during the stop; terminate |
| Helix 25.07.1 | Breakpoint at 4,000 threads, variables, continue |
| dape, Zed | Not run; only the event sequences are tested |

## Smaller decisions

- **Framing is not go-dap's.** Its reader cannot continue after a bad header or an oversized message, which would turn a client's mistake into a detach and
  so into a resume. Its types are used, except where they omit a `false` or a 0 that has a meaning.
- **`restartFrame` is a restart and a step.** It first resumed the build, on the wrong guess that nodes cannot stop at the end of a replay. A step
  already survives a new attempt and ignores replayed statements, so only the adapter changed. It reports that step's stop with the reason `restart`.
- **Console commands start with a colon.** `stacks` and `threads` are likely variable names, and nvim-dap reserves the dot.
- **`--listen` reads the peer's user from `/proc/net/tcp`,** because TCP has no `SO_PEERCRED`, and a token would need support from each editor. Rows of closed
  sockets are skipped. Other systems refuse `--listen` rather than serve everybody.
- **The spawn-site frame and `[hit]` marks go only to known editors,** so that a script sees exactly the names and frames of the snapshot.
- **A stop does not wait for the answer to `Start`.** The coordinator starts `main` at once, and answers when Raft has the start. The adapter announced stops only after that answer,
  so a stalled disk delayed the first `stopped`, and hid the stop altogether if `--max-stop-duration` or another user ended it first. The first stop now answers `configurationDone`.

## Smaller rules as they are today

Continue and Pause always apply to the whole build. Before Continue or a step takes effect, the adapter waits up to 0.6 s for the answers to
the editor's earlier requests, not counting the time of a failover. A request that is still unanswered then fails.

A request that is waiting for a node when a new revision appears is answered from the new revision, after the announcement. Entries that the `Messages` and `Build` scopes have already listed keep the content of their own revision.

After a coordinator failover a session reconnects by itself and keeps its breakpoints, and requests wait for the successor.
If the coordinator fails in about the first 20 ms of a stop, its successor has no record of the stop, and gives it a new epoch number. The session then compares the old stop with the new one:

| Comparison | The session |
|---|---|
| Both stops are complete, no node has run, and no hit is new | Keeps its stop. Requests, Continue and steps apply to it. The console gives the new number. |
| Any other | Gets `continued` and a new `stopped`. Pending requests fail with both epoch numbers, so Continue never passes a hit that was not shown. |

So that the editor does not time out, the adapter answers a slow `launch` or `attach` after 7 s, or 3 s in Neovim, and finishes it in the background. The console says what it waits for,
and a later failure ends the session with its error.

After `launch`, the directory that breakpoints refer to, the checkout, is the submitted directory. After `attach`, it is the `workspace` argument, or else the working directory. If you then set a breakpoint in a file,
and a directory above that file holds more of the program, that directory becomes the checkout.
