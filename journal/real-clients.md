# Testing with real debugger clients

A transcript can follow the protocol and still look wrong in an editor. `test/clients` therefore drives Microsoft's `DebugClient`,
code-server 4.114 and Helix 25.07.1 against real processes. The trials below used a build of 4,000 threads on 8 node processes. Editor,
browser and cluster shared 4 cores of a 32-core virtual machine that other jobs loaded heavily.

## What VS Code showed

| Observation | Cause | Change |
|---|---|---|
| At the default side bar width, the stopped thread's name shrank to one letter. | The description ("Paused on breakpoint; 53 threads hit") takes precedence in the row. | VS Code gets "Paused: 53 hit, 334 lost". The console names the nodes. |
| The spawn-site frame was too long for the side bar. | The node came last. | "on node-0, spawned by thread 2" |
| After a step in a partial stop: "334 threads lost (node-2, node-4)", although node-5 had died. | The new snapshot places a lost shard on its recovery target. | "recovering on node-2" if that node has confirmed the stop |
| Recovered threads kept `[lost]` while the build ran. | VS Code fetches threads only at a stop or a `thread` event. | See below. |
| After rapid steps in a partial stop, lost threads were shown as paused. | See below. | Each `threads` request arms the correction again. |

### Refreshing names after a resume

| Option | Result |
|---|---|
| Nothing | `[lost]` stays until the next stop. |
| `invalidated` directly after `continued` | Passed with 5 threads. With 4,000, the first burst of ten F10 presses left the threads paused and the toolbar running, with F5 and F6 ineffective. The version without the event survived 3 of 3 bursts. |
| **One `thread` event, if the build still runs after 500 ms** | Names are right, and no burst of 11 left the toolbar in the wrong state. |

**Wrong guess:** `invalidated` is the event that the specification provides for this. VS Code handles it by discarding its thread objects and
replaying the stops that it remembers. It forgets a stop asynchronously, so an `invalidated` that arrives together with `continued` can replay the stop that has just ended.
A `thread` event only schedules a fetch. It is delayed because it also cancels pending state changes of the thread that it names.

### The correction of a partial stop

The adapter marks unreachable threads as running after the first `stackTrace` response. The likely sequence of the failure, from VS Code's source:
a `stackTrace` request of the previous stop arrives after the new `stopped` event and triggers the correction, and the thread list that follows marks every thread as paused again.
Lost threads ended up paused after 1 of 6 bursts without the change, and after 0 of 8 with it. That sample is small, so `test/dap` also sends this order of requests deterministically.

### Not changed

- Each revision shows all threads as running for a moment, because the adapter repeats the stop.
- VS Code has only two thread states, so a lost thread is labelled as running.

In one run, the stop was visible 2.7 s after F5, including the submission and 4,000 spawns. A step over `sleep_ms(500)` took 0.9 s.

## Making the tests independent of timing

- **F9 is ignored while VS Code starts,** even after the status bar names the language. Repeating it would toggle the breakpoint off. The test hovers
  until the gutter offers a breakpoint, and clicks once.
- **The selected row of the Call Stack view is unreliable.** After a step, VS Code sometimes focuses the new frame without selecting its row; a test that waited
  for the selection timed out in one of its two first runs. The test now reads the frame's row, the cursor position and the editor's highlight.
- **Built-in extensions look up a telemetry host** despite `--disable-telemetry`. The tests run without them.
- **code-server replaces `PATH`** with that of a login shell unless `VSCODE_CLI` is set.
- **Pending messages come from a thread that has been joined,** so they exist under every schedule.
- **The Lua test counts hits, not stops:** how the 33 hits divide into epochs varies, and each must appear exactly once.
- **Helix reads its settings from `docs/debugging.md`,** so the manual cannot drift from what works.

The documented settings for Neovim 0.12.2 (nvim-dap 9e848e0) and Emacs 30.2 (dape 9df3ea8) were each run once: breakpoint, locals, step, continue, exit code 0.
They are not in CI, because neither Debian 12 nor conda-forge packages the plugins.

## Format check for build programs

buildifier rejects `while`. Skipping those files would have skipped the synthetic example and the benchmark, so `.ci/run` checks a copy in which `while` is `if`.
