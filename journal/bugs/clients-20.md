# clients-20: rerun.sh of an exported test sees the test's own outputs, and inputs with other modes and times

Ids: clients-20. Tier 2. Status: open

**Found by** an independent model that tested the clients.

**Symptom.** An exported test's `rerun.sh` sees the test's own outputs, and inputs with other modes and times.

**Cause.** From reading: `rerunScript` (package `executor`) overlays the real directory, where the failed test's writes have been installed, with no whiteouts for the paths that it missed or created. Its `cp -RP` drops times. Modes 400, 600 and 666 all became 644 (probably in `fileview` `ExportFiles`; not traced).

**Fix.** None. Nobody has attempted one yet.

**Test.** It has no test.
