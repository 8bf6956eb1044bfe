# J23: a line breakpoint misses the copies of an optimized statement

Ids: J23. Tier 1. Status: partly fixed (not the cases below)

**Found by** a tester, on a line of Jansson with 41 passes and no hit. A function of five lines shows it too: it hit in two of four passes, as under GDB.

**Symptom.** At `-O2`, a breakpoint is passed without a stop or a count.

**Cause.** A line had one site in each block. The optimizer copies a statement into the branches before it, and into the iterations of an unrolled or peeled loop.

**Fix.** GCC marks the start of each copy. All statements of a macro have the same marks, and so have the repetitions of a loop's head, so a site at each mark would repeat hits. The locator therefore walks the function's instructions backwards from a mark.
That gets a site if every path to it comes from an earlier line of the same call, and no path leads from it to another site of the line without such a statement.

A tester of the first version found five lines, of about 230 whose counts had changed, with more hits than passes. The mark of an inlined helper outside its own code had passed for an earlier line, and a first site can be at a join that the copy reaches through later lines. A line before the function now separates nothing, and the first site must meet the rule too.

A second test found 14 hits for 5 passes: the last copy of an unrolled statement had no instruction, so its mark was at the head of the next loop. A copy now has no site at a join where another line has a mark too.

With that first version and logpoints on 2,269 lines of GoogleTest's `gtest.cc`, of which 484 ran, this changed four counts at `-O2`. Each rose from 0 to that of the program without optimization.

A third test had too many hits on three lines of eight generated programs. Each had its first site at a join. The line table has no labels, so the marks at that address can belong to the code that falls through, or repeat those before a jump. A pass through a copy then reaches the first site too.
A line now has no copies if code falls through to such a join and the instruction there is of another line. At any join, the other marks at the same address separate nothing.

These are the counts of 61,328 lines in 107 generated programs, with GCC 12 at `-O2`, `-O3`, `-Os` and for 60 programs `-O1`, compared with `-O0`. The last 30 programs were generated after the last change.

| Sites | Equal | Too low | Too high | Too high, and raised by a copy |
|---|---|---|---|---|
| The first of each block | 51,339 | 5,286 | 4,703 | 0 |
| With copies, before this rule | 54,652 | 1,940 | 4,736 | 34 |
| With this rule | 54,480 | 2,145 | 4,703 | 0 |

| Rule that was tried | Result |
|---|---|
| No copies if the first site shares a join with any other line | In the first 23 programs, 123 fewer counts were equal, against 45 with the chosen rule |
| No copies if a later mark of another line is at that join | It left 3 of their 8 raised counts |
| Only the rule for code that falls through | It left 1 of 6 in the next 24 programs |

**Still open.** The first site of a block can itself hit too often: at a join, for the jumps to it, as under GDB, and on the head of a loop, for its repetitions. Loop heads were about nine tenths of the high counts of the first 23 programs.
Omitting a first site at such a join would lose its true hits too. Equal counts can hide a false hit and a missed one, as in the line `two passes` of the test.

A copy has no site at such a join; in code of Clang, which marks no statements; directly after a case label of a jump table or a landing pad; or as the first statement of a `do` loop. Nor can one exist where the optimizer has merged two lines.
A process that the command traces itself passes all breakpoints, since a thread has one tracer; the console says so.

**Test.** `TestLineHitsOnceInEachCopyOfItsStatement`, `TestCopyAtTheHeadOfTheNextLoopRepeatsNoHit`, `TestCopyBeforeAJoinWithTheFirstMarkRepeatsNoHit` and `TestMarkOfAnInlinedHelperRepeatsNoHit` (internal/exec/breakpoints). The join showed only in zlib's `enough.c`, and has no test. Where `TestHitsAndValuesInOptimizedCodeEqualThoseOfGDB` has more hits than GDB, it requires all of GDB's, and the passes and values of the program without optimization.
`TestLineHitsInEachCopyOfClang` and `TestLineBeforeAJoinHasNoHitWithoutAPass` are expected to fail.

**Cost.** A function with such a mark is decoded once for each breakpoint in it.
