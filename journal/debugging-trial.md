# A debugging trial by a newcomer

The question was whether someone who knows GDB, and has read only the README and `docs/`, can diagnose an
unfamiliar build with the debugger. **A model ran the trial**, once, on commit f2d0fb8, with a local cluster of
4 nodes of 2 slots on a shared machine. It types and reads faster than a person, so its times compare the
diagnoses with each other and predict nobody's. It used `allstop debug` in tmux and as a script, `inspect`,
`inspect --html` and `run --report-on-failure`, and no editor. It saw the build's source only through `list`.

The build has 3,000 package threads that join their dependencies, and 8 cache threads. `main` joins with
`check = False` and fails if the caches hold too few entries.

## Diagnoses

From the start to a build that succeeds with 3,000 and with 8,000 packages took 2 min 49 s.

| Defect | Symptom | What found it | Time |
|---|---|---|---|
| 5 packages have a level that the flag table lacks | `fail: the release is incomplete` | `debug`, `run`, `info locals`: the first stop is the cause | Under 25 s from the first run |
| `put` lowercases a key and `get` does not, so a request is never answered | Deadlock, with 8,000 packages | `ps`, `pause`, `waits`, `bt full` | Under 10 s from the `pause` |
| Two packages have the same name | The first symptom again, with 8,000 packages | `print total`, and `print` of the number of distinct results | 15 s, mostly the run |

The trial was told that the build does not finish, but with its default size it fails after 2.3 s. The one
mixed-case package (index 2015) has no dependent below 4,030 packages. The model suspected the defect from a `list` of the source, confirmed the
name with `print` and raised the size, so this diagnosis was not blind.

## Obstacles

| Obstacle | Change |
|---|---|
| `--report-on-failure` showed only `main`'s `fail`. The only trace of the cause was "epoch 22" in the heading. | The page lists the earlier independent failures, grouped by text, and the command prints the first. |
| On that page, a list of 3,000 handles pushed `total` out of view. | Each value scrolls beyond three lines. |
| The page said "1 thread on 4 nodes" and had an empty wait-for section. | It counts the nodes that have threads, and says that no thread waits. |
| `continue` after the first failure stopped at each wave of joiners. | `catch failure root`, which those stops mention. The build takes 6 stops with it; reports of it ended in epochs 22 and 24. A stop with both kinds selects the independent failure. |
| `info threads` printed thousands of lines and overwrote the scrollback. | A terminal shows 100 rows unless there is a filter. Scripts, `inspect` and editors get all. |
| `waits` printed 50 chain ends and "112 more". Some chains ended at a `join`, which looked wrong. | 8 chain ends, then the rest merged by stack: 11 lines at the same failure. A thread whose wake-up is in flight is marked. |
| `thread apply function=get print key` was refused, and `all` printed an error for each unrelated thread. | `thread apply` takes filter terms. |
| `inspect` of an ended build recommended `pause`, which then failed. | It recommends `wait` and `debug`. |
| `break 25` referred to the file last listed, as in GDB, and the error did not name that file. | The error names it, and `info sources` marks it. |
| `run` after editing the source recommended only `continue`. | It also names `kill` and `run`. |
| `call`, `watch`, `until`, `whatis` and `print $1` gave generic errors. | `call` is `print`; the others name their replacement. |
| Progress printed "3,802 threads" beside "4207 ended". | Both have separators. |

Apart from the trial, `inspect BUILD messages` failed if a new revision appeared during the call, and `--html` put that
error into the page; only `--json` retried. All forms now repeat the inspection on the newest revision.

## Decisions and remaining obstacles

- `catch failure root` is not the default, since the debugger promises a stop wherever a thread fails. It resumes from the client and
  recognizes a join by its error text, so each skipped wave still costs an epoch, and editors lack it. A test on a real cluster ties it to that text.
- A plain `run` still prints nothing about collected failures, which was the most misleading output of the trial. The coordinator
  has them, but the build's end record does not.
- There is no value history. `$1` could only be substituted as text, and the `repr` of a thread or a truncated list is no expression.
