# signals-12: a timeout terminates the server that a local Meson test needs for its cleanup

Ids: signals-12. Tier 1. Status: fixed

**Found by** an independent model that tested interrupts and timeouts. It is a regression of e5733fec, and release d0559017 has it too.

**Symptom** With a pool, the SIGTERM handler of a local test asks its server, started with `setsid`, to restore a file of the user. The server has already been terminated, so the file keeps its temporary content.

**Cause** Since [signals-7](signals-7.md), `signalDescendantGroups` signals all process groups at once. Meson signals only the first.

**Fix** None was attempted. The other groups would have to get SIGTERM after the first has exited or its cleanup timeout has expired, and then their own timeout before SIGKILL. Signalling only the first group would restore signals-7.

**Test** The expected failure `TestTimedOutLocalMesonTestKeepsItsServerDuringCleanup` in `test/suites`.

**Cost** None.

**End** Fixed by [one routine that ends a test](../ending-a-test.md).
