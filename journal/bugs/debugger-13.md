# debugger-13: `allstop gdb` printed 0 for shared memory that held 42

Ids: debugger-13. Tier 1. Status: fixed

**Found by** an independent model that tested the debugger's clients.

**Symptom** A child that had not touched shared memory showed it as zeros. So did memory under `MADV_DONTDUMP`.

**Cause** Such a mapping got a segment without content, which GDB reads as zeros.

**Fix** Shared memory and deleted files are copied from the mapped file. Memory with unknown content has no segment, so GDB says that it cannot access it. Only untouched private anonymous memory keeps an empty segment.

**Test** `TestGDBShowsMemoryOrReportsItAsUnreadable` in `internal/exec/command`.

**Cost** The kernel opens `map_files` only with `CAP_SYS_ADMIN` or `CAP_CHECKPOINT_RESTORE`. For other agents, shared pages that the process has not touched are inaccessible. Core files that the kernel writes are unchanged.
