# clients-26: a TAP test whose child kept stderr open passed

Ids: clients-26. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** `meson test` reported a timeout, and `allstop test` a pass.

**Cause** With separate pipes, only stdout was awaited.

**Fix** The supervisor and the local executor await both.

**Test** `TestChildThatKeepsOnlyStderrOpenTimesOutATAPTest` in `test/suites`.
