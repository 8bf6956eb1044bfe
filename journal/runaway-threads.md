# A runaway thread fails alone

## Problem

Go can recover from a panic, but not from a stack overflow or from running out of memory. The source
of `go.starlark.net` shows many ways to both, and to unbounded time inside one instruction:

| Cause | Example |
|---|---|
| Unbounded recursion | `json.decode("[" * n)`; hashing or printing a deep tuple; printing a list that holds a struct that holds the list (the cycle check restarts at each struct); freezing a closure that refers to itself |
| Exponential time | Hashing or comparing `t = (t, t)` after 100 rounds |
| One huge allocation | `[0] * (1 << 29)`, `list(range(1 << 40))`, `f(*range(...))`, `replace`, `join`, `format` |
| Many small ones | Endless `append`; a comprehension, whose result lives on the operand stack |
| A long builtin | `sorted`, `set`, `repr` |

## Options

**One interpreter process for each build and node** would contain every crash, including those that
nobody has thought of. But all threads of that build on the node would die with the offender, the
failure would have no stack, and every builtin and every stop would cross a process boundary. I have
**not built or measured it**, so the comparison that the design asks for is open. `Host` passes only
protocol messages, which keeps it possible.

**Checks in the node's process** (built; package `guard`):

- Operators, subscripts, methods and builtins compute the size of their result first, and refuse it
  beyond 256 MiB. Before the interpreter recurses into a value, the same traversal runs with a limit
  on depth and expanded size. Values cannot be checked when they are built: that is quadratic for a
  linked list.
- Builtins iterate through a wrapper that polls. `sorted` and `repr` are rewritten, because the
  originals cannot end early.
- A limit on bytes *allocated* would fail every long-lived thread, and Go does not attribute live
  memory to goroutines. So a thread traverses its own variables, but only when the heap of the whole
  process exceeds the limit of one thread. A normal node never traverses anything.
- A limit on the live heap of the process covers the rest: operands of unfinished expressions, and
  many threads that each stay within their limit. It fails only threads that hold more than 4 MiB.

The cost is in [execution-model.md](execution-model.md).

## Measurements

A 32-core virtual machine with a load average of 50 to 180 from other work, so times are upper
bounds. One process and one run for each program, before the heap limit was tied to the machine's memory:

| Program | Fails after | Peak resident memory |
|---|---|---|
| `json.decode("[" * 10000000)` | 0.01 s | 25 MB |
| Endless recursion | 0.08 s | 66 MB |
| Doubling a string | 0.5 s | 272 MB |
| Appending strings of 1 MB | 0.6 s | 1,058 MB |
| Hashing an exponential tuple | 2.3 s | 23 MB |
| `[x for x in range(1 << 40)]` | 6.7 s | 1,856 MB |
| Appending empty dicts | 8.2 s | 1,926 MB |
| Appending ints | 13 s | 1,113 MB |
| `v = (v,)` for ever | 34 s | 2,681 MB |

Interval between safe points during a stop, for a million ints, three runs of `BenchmarkSafePoints`.
The maxima include garbage collection and waiting for a processor.

| Operation | Median | Maximum |
|---|---|---|
| Comprehension | 10 to 18 µs | 35 to 117 ms |
| `sorted` | 23 to 28 µs | 22 to 129 ms |
| `repr` | 60 to 111 µs | 2 to 34 ms |
| `set` | 255 to 273 µs | 427 to 442 ms |
| `json.encode` | | 360 to 389 ms |
| `json.decode` | | 205 to 388 ms |
| `"a" * (255 << 20)` | | 154 to 698 ms |

## Wrong guesses

- I expected the peak to stay near the limit of 1 GiB. It reached 2.7 GB, because of garbage and the
  traversal's own set of visited values. My first heap limit, a fixed 8 GiB, would not have protected
  a node of 4 GiB from a dozen threads that run the same defect; it is now a third of the machine's memory.
- I left `-`, `&` and `^` without hooks, because their results are no larger than their operands. But a
  loop that keeps copies of a large set then counts as a few bytes for each iteration. They have hooks
  now, and elapsed time also counts as allocation, which covers operations such as negating a huge int.

## What remains

- The last four rows have no safe point inside. They are bounded by the size of one value, but make
  their own thread late for a stop. The long interval of `set` is probably the growth of its hash table.
- A search compares with each element, so `x in list` with large `x` and a long list takes their product.
- The memory limits depend on when the heap is read. A thread that briefly holds more than 1 GiB may
  pass in its first run and fail in a replay.
- The checks are a list of known causes. A new version of the interpreter needs the same reading.
