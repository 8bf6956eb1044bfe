# programs-1: memory that no build was charged for

Ids: programs-1, programs-2, programs-17, programs-13, programs-7. Tier 1. Status: fixed

**Found by** an independent model that tested build programs and limits.

**Symptom.** `[read_artifact(library)[:4] for _ in range(1000)]` took one node after another out of memory, or made a node fail another build. So did 40 concurrent
calls of `join`, and 400 commands that waited for a slot with 20,000 inputs each. `json.encode` returned 360 MB, and `format` refused a result of 106 KB.

**Cause.** The heap scan added up the lengths of reachable values. It saw neither the rest of a string of which a part was reachable, nor a builtin's unfinished
buffer, nor a pending request. The sizes of formatted texts were guesses that ignored escapes, and multiplied each named field by the largest argument.

**Fix.**
- Parts of at most 4 KiB are copied. Each thread also keeps a weak pointer to every string of 1 KiB or more that it creates, and the scan counts those that are
  still in memory (`guard/retention.go`). That covers `s[i]`, `elems`, `json.decode` and long parts without a hook for each.
- `join`, `upper` and the like reserve their results. The buffers of `repr` and of encoding and decoding a message count while they grow.
- A pending request counts for its thread. `write_artifact` no longer copies its content.
- From 64 KiB, the fields and escapes of `%`, `format` and `json.encode` are counted before the text is made (`guard/text_size.go`).

**Rejected on paper.** Copying every part makes `text = text[1:]` in a loop quadratic. Copying when the length crosses a power of two is linear there, but a list of
suffixes would take gigabytes. A hook on every subscript would change the instruction counts that dumps store; for the same reason, small operations charge the work that they did before.

**Short strings.** Single characters of strings below 1 KiB could still hide about 30 times their size. `s[i]` now copies its result, through a hook that programs of earlier releases do not get.
`elems`, `codepoints` and `json.decode` track their operand from 64 bytes, so a character, which is charged about 32 bytes, hides fewer than 64. The test for this also showed that an ended loop kept its iterable
until the function returned, uncharged. The loop's hook now drops it. Six new cases of `TestChargeOfAThreadMatchesItsLiveHeap` failed before.

**Test.** `internal/language/interpreter/memory_test.go` and `TestHiddenMemoryHarmsNoOtherBuild`. Each fails at d0559017.

**Cost.** A copy of each short part, a weak pointer for each long or split string, three instructions for each subscript that is not a string literal, and a second pass over the arguments of a long formatted text. Not timed.
