# stops-16: `refresh` logs lines that a late node printed during the stop

Ids: stops-16. Tier 3. Status: fixed

**Found by** an independent model that tested the build clock.

**Symptom.** A node is suspended across a pause, and its threads print 1.5 s after the partial stop, before its gate closes. `refresh` adds those lines to the log without a resume, in 5 of 12 builds (release d0559017: 0 of 12). `docs/guarantees.md` says that `refresh` adds late nodes "with their log lines", but also that nothing which a thread does while it is not shown as stopped reaches the log before the resume. By the letter of the latter, this is tier 1.

**Cause.** The fix of [K2](K2.md): `releaseReportedLines` releases every line that precedes an admitted report, whenever it was printed.

**Fix.** None. Undoing the fix of K2 would be worse, since a complete stop would again lack lines from before it.

**Failed attempt.** `releaseReportedLines` held the lines whose `ClockNs` was more than 230 ms above that of the stop. The test below then had the right result, but 1 of 60 seeds of the simulation failed with "P1 log incomplete": a complete stop showed a thread beyond a `print` whose line was not in the log, as in K2. From the code, a node that has also missed the previous stop has a clock that leads, so the comparison would hold lines from before the stop too. The change was not kept.

Once a late thread has printed, a refresh must release its line, show the thread without it, or leave the stop partial. Each contradicts one statement of the guarantees or one check of the simulation.

**Test.** `TestRefreshHoldsLinesPrintedDuringTheStop` in `internal/control/debugserver`, expected to fail.

**Closed.** Fixed: sessions get a late node's lines with the refresh, and the log after the resume. See [the decision](../frozen-log-and-two-clocks.md).
