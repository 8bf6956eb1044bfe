# replaced-source-is-shown: a frame shows a file with an old time that was never compiled

Ids: replaced-source-is-shown. Tier 1. Status: fixed

**Found by** the tester of 82916387, under Make. The same mistake for Ninja's programs was older.

**Symptom.** After `mv other.h crash.h`, or a link to another file, nothing is rebuilt, and a frame of the stale program shows the new text.

**Cause.** A source counted as unchanged if its modification time was not later than its compilation.

**Fix.** Make's records have the digests of the sources, as Bazel's do. For Ninja, whose logs have only times, the status change time counts too, except for a generated file, which can be installed after its readers have run.
A node resolves links before it asks, so under Ninja a link that now leads to another old input of the same program is still not noticed.

The same tester showed a header's new text for a stale object with a suffix such as `.po`, or from the output of `cc -S`. Such an input had counted as a source. Objects are now recognized by their content too, and `.s`, `.i` and `.ii` files need a record.

**Test.** `TestSourceOfAnActionIsItsCompiledAndUnwithheldContent` (internal/build/sourcecheck), `TestNativeFrameHasOnlyTheSourceThatMakeHasCompiled` (test/makepool) and `TestSourceThatAnOlderFileHasReplacedIsNotShown` (test/native).

**Cost.** `allstop make` hashes each source of the project once if it is compiled with `-g`. Under Ninja, a source loses its text after `chmod` or a new hard link, until it is compiled again. So does one that was unpacked within milliseconds of a build by Ninja 1.11. Two tests that had set a source's modification time back therefore wait 5 s before that build; their assertions are unchanged.

A tester found the cost of that rule: one hand-written `.s` file had no record either, so its whole program had no source text. Such a file now counts as a source unless it has a directive or line marker that can name another file, as all output of a compiler has. The first test covers both cases.
