# breakpoint-skipped-after-continue-as: a breakpoint in a `continue_as` loop stopped once

Ids: breakpoint-skipped-after-continue-as. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** The other passes were discarded without a notice, and without any fault.

**Cause.** A hit was identified by a hash of its execution point, which each continuation repeats.

**Fix.** The continuation count had been added to the hash, so the script was already right. The hash is now gone: [Hits are committed before they are shown](../committed-hits.md).

**Test.** `TestBreakpointStopsInEachContinuation`, and `FaultsChangeNoStop` in `TestSimulation`.

**Cost.** See that entry.
