# signals-2: Ctrl-C sent a local Meson test SIGINT instead of SIGTERM

Ids: signals-2. Tier 1. Status: fixed

**Found by** an independent model that tested interrupts and timeouts.

**Symptom** A test that restores a file of the user in `trap ... TERM` did so after Ctrl-C under `meson test`, but not under Allstop.

**Cause** Allstop forwarded the signal of the interrupt. Meson sends SIGTERM.

**Fix** After any interrupt a local Meson test gets SIGTERM, and SIGKILL 5 s later, with and without a pool.

**Test** `TestInterruptedMesonTestGetsSIGTERM` in `test/suites`.

**Cost** The cleanup of a Meson test has 5 s after Ctrl-C too.
