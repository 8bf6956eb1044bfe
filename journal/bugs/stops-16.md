# stops-16: `refresh` logs lines that a late node printed during the stop

Ids: stops-16. Tier 3. Status: open

**Found by** an independent model that tested the build clock.

**Symptom.** A node is suspended across a pause, and its threads print 1.5 s after the partial stop, before its gate closes. `refresh` adds those lines to the log without a resume, in 5 of 12 builds (release d0559017: 0 of 12). `docs/guarantees.md` says that `refresh` adds late nodes "with their log lines", but also that nothing which a thread does while it is not shown as stopped reaches the log before the resume. By the letter of the latter, this is tier 1.

**Cause.** The fix of [K2](K2.md): `releaseReportedLines` releases every line that precedes an admitted report, whenever it was printed.

**Fix.** None. Undoing the fix of K2 would be worse, since a complete stop would again lack lines from before it.

Left to try: hold the lines whose `ClockNs` is above that of the stop. A complete stop would then show a thread beyond a `print` whose line is not in the log. A node's clock can also lead or lag, as in [stops-13](stops-13.md), so that comparison can hold a line from before the stop.

**Test.** `TestRefreshHoldsLinesPrintedDuringTheStop` in `internal/control/debugserver`, expected to fail.
