# ninja-1: --targets-only leaves a stale target that neither tool rebuilds

Ids: ninja-1. Tier 1. Status: fixed

**Found by** an independent model that tested Ninja builds.

**Symptom** After a build with other flags and `--targets-only`, a return to the old flags gave "no work to do" and the wrong program.

**Cause** An omitted edge kept its old output and its old, valid line in `.ninja_log`.

**Fix** That of [ninja-4](ninja-4.md): the line is invalid from the start of the job, and an omitted edge gets no new one.

**Test** `TestOmittedEdgeStaysOutOfDateAfterItsCommandIsReverted` in `test/ninjaparity`.

**Cost** None beyond ninja-4.
