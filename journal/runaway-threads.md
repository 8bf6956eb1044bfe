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
failure would have no stack, and every builtin would cross a process boundary. It carried an eighth of
the messages in three times the memory: see [interpreter-isolation.md](interpreter-isolation.md).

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

Interval between safe points during a stop, for a million ints, three runs of `BenchmarkSafePoints`,
before the changes of the next section. The maxima include garbage collection and waiting for a processor.

| Operation | Median | Maximum |
|---|---|---|
| Comprehension | 10 to 18 µs | 35 to 117 ms |
| `sorted` | 23 to 28 µs | 22 to 129 ms |
| `repr` | 60 to 111 µs | 2 to 34 ms |
| `set` | 255 to 273 µs | 427 to 442 ms |
| `json.encode` | | 360 to 389 ms |
| `json.decode` | | 205 to 388 ms |
| `"a" * (255 << 20)` | | 154 to 698 ms |

## Operations without a safe point

The last rows above looked like a delay of the thread's own stop only. On real nodes with
`GOMAXPROCS=2` they were worse: the thread held the only interpreter slot, and a garbage collection that
waited for a `memmove`, which Go cannot preempt, stalled the whole node. Three changes:

1. **Long operations run on a second goroutine** while the thread waits and polls (`guard/operation.go`).
   The checks before an operation already charge its size; from 2 MiB it counts as long. One mechanism
   thus covers JSON, string methods, operators and slices, where I had planned to rewrite each builtin
   with polls. Concatenation, repetition and slices copy in chunks or loops. A build's long
   operations share half of Go's processors; a semaphore for the whole node would queue other builds behind them.
2. **The node reclaims a slot** that has been held for 10 ms while others wait (`node/slots.go`). This needs no list of causes.
3. **A long list grows in a loop** before `append` would copy it.

`bench/runaway.py` of commit 5c6ccb4, on an idle 32-core machine, with each three-node cluster on two
cores. Longest `sleep_ms(1)` of another build's thread on the node in 5 s, in ms, as the range of three
runs; and incomplete stops of the other build and of the runaway's own, over all three.

| Repeated for ever | Before | With 1 | With 1 and 2 | Incomplete before: other, own | With 1 and 2 |
|---|---|---|---|---|---|
| `pass` | 10 to 13 | 10 to 12 | 10 to 13 | 0, 0 of 67 | 0, 0 of 69 |
| `print` | 38 to 51 | 49 to 55 | 39 to 56 | 0, 0 of 43 | 0, 0 of 46 |
| `upper` of 128 MiB | 3,406 to 4,014 | 10 to 15 | 10 to 12 | 2, 27 of 32 | 0, 0 of 63 |
| JSON of 4 million ints | 2,333 to 4,195 | 119 to 363 | 216 to 347 | 0, 23 of 33 | 1, 0 of 53 |
| `text + text`, 254 MiB | 1,061 to 2,010 | 13 to 21 | 18 to 19 | 6, 9 of 27 | 0, 0 of 52 |
| `[0] * 16000000` | 3,593 to 5,699 | 32 to 60 | 48 to 52 | 12, 15 of 17 | 0, 0 of 46 |
| `text[::-1]`, 255 MiB | 3,152 to 6,077 | 10 to 13 | 12 to 22 | 3, 20 of 23 | 0, 0 of 65 |
| `set` of 4 million | 1,374 to 1,967 | 1,621 to 1,937 | 41 to 118 | 0, 16 of 38 | 0, 13 of 40 |
| 4 million dict stores | 1,391 to 2,114 | 1,435 to 2,303 | 33 to 41 | 0, 11 of 46 | 0, 11 of 46 |
| Appending empty dicts | 143 to 752 | 96 to 907 | 37 to 42 | 0, 2 of 51 | 0, 4 of 51 |
| Extending a list to 16 million | 1,402 to 1,619 | 705 to 1,364 | 768 to 1,474 | 5, 6 of 26 | 4, 6 of 23 |

Change 3 alone, in alternating runs of the last program without stops: 724, 792 and 1,380 ms became
91, 90 and 106 ms. Peak message throughput was 295,000 to 333,000 a second before and 316,000 to 326,000 with
1 and 2, though other commits lie between the two.

An abandoned operation cannot be cancelled, so those of quadratic cost are refused beforehand: a search
for a large value among many of its length, `strip` with a long set of characters, `startswith` with a
huge tuple, and a JSON number with millions of digits. Each could have run for hours.

A node also sets Go's memory limit to half of the machine unless `GOMEMLIMIT` is set, and returns memory to
the system when a thread has failed for it. I did not measure these two. `test/programs/runaway_test.go` checks
each kind of runaway on real processes.

## The rehash of a dict or set

The interpreter rehashes a whole table inside one insertion. It does so at 6.5 entries for each bucket, and the
number of buckets is a power of two, so the lengths are known beforehand: 13 times a power of two. From 53,248
entries, an insertion of a new key at such a length is a long operation (`guard/rehash.go`). Other insertions
pay one comparison.

| Insertion | How it leaves the thread's goroutine |
|---|---|
| `d[k] = v` | The hook on the target substitutes a value with its own `SetKey`. |
| `add`, `setdefault` | They charge for the table. |
| `set`, `dict`, `update`, `union` and the like | The keys are checked first, with polls; then the whole builtin is one operation. |
| A dict comprehension | Its instruction has no hook, so it is rewritten to store through one. |

Incomplete stops of the build itself, with 4 million int keys in a loop, on three nodes that shared two cores of a
busy host. Three alternating runs of 7 s:

| Program | Before | After |
|---|---|---|
| Stores | 7 of 17, 6 of 18, 6 of 19 | 0 of 24, 0 of 23, 0 of 25 |
| `set` | 7 of 18, 7 of 18, 7 of 17 | 0 of 22, 0 of 23, 0 of 25 |
| Comprehension | 3 of 20, 5 of 20, 5 of 21 | 0 of 23, 1 of 21, 0 of 26 |

Two designs were rejected on paper. A goroutine that polls on behalf of the rehashing thread would read its frames
while it runs. A bulk builtin with its plain argument could not be aborted, and keys that collide make it
quadratic, so its iterator ends once the operation is abandoned.

## Wrong guesses

- I expected the peak to stay near the limit of 1 GiB. It reached 2.7 GB, because of garbage and the
  traversal's own set of visited values. My first heap limit, a fixed 8 GiB, would not have protected
  a node of 4 GiB from a dozen threads that run the same defect; it is now a third of the machine's memory.
- I left `-`, `&` and `^` without hooks, because their results are no larger than their operands. But a
  loop that keeps copies of a large set then counts as a few bytes for each iteration. They have hooks
  now, and elapsed time also counts as allocation, which covers operations such as negating a huge int.

## What remains

- A rehash still has no safe point if a function's `**` parameter or a set method with an argument of over 16 million elements causes it.
- Builtins that grow their own buffers (`json.decode`, `join`, a comprehension) still copy in one
  `memmove`. That is the probable cause of the 350 ms beside JSON, and of its one incomplete stop.
- An aborted thread's operation runs to its end, and a query of a stopped thread waits for it.
- Keys that collide on purpose make a set operator quadratic.
- Garbage still lets a runaway reach 1.5 GB on a machine that has the memory.
- The memory limits depend on when the heap is read. A thread that briefly holds more than 1 GiB may
  pass in its first run and fail in a replay.
- The checks are a list of known causes. A new version of the interpreter needs the same reading.
