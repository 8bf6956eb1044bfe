# signals-13: at a timeout, the server of a local Meson test gets SIGTERM twice

Ids: signals-13. Tier 1. Status: fixed

**Found by** an independent model that tested interrupts and timeouts. It is a regression of e5733fec, and release d0559017 has it too.

**Symptom** With a pool, the SIGTERM handler of a local test sends SIGTERM to its server, which has its own session and exits immediately at a second SIGTERM. Its cleanup is aborted, so a file of the user keeps its temporary content.

**Cause** `signalDescendantGroups` has already sent one.

**Fix** None was attempted. It needs the same change as [signals-12](signals-12.md).

**Test** The expected failure `TestServerOfATimedOutLocalMesonTestGetsNoSecondSIGTERM` in `test/suites`.

**Cost** None.

**End** Fixed by [one routine that ends a test](../ending-a-test.md).
