# debugger-12: `allstop gdb` killed the frozen command that it inspected

Ids: debugger-12. Tier 1. Status: fixed

**Found by** an independent model that tested the debugger's clients.

**Symptom** A command with 500 MiB of untouched shared memory and a limit of 200 MiB ran out of memory during the stop.

**Cause** `WriteCore` read every page of a mapping with a path through `/proc/PID/mem`, and shared memory has one. That read allocates the page for the process.

**Fix** Only present or swapped pages are read that way. The others come from the data extents of the mapped file (`/proc/PID/map_files`), or are left out. `SaveProcesses` also checks the size of the written files against `SavedMemorySize`.

**Test** `TestCoreFileAllocatesNoSharedMemory` in `internal/exec/command`.

**Cost** None measured.
