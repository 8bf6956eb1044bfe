# K4: reuse in another directory allowed what it did not know

Ids: K4, cache-7, reports/digit_separator_relocation. Tier 1. Status: fixed

**Found by** the project's own journal, and independent models that tested the cache and tried bug reports of other tools.

**Symptom** A second user got objects with the first user's directory or its length: with `$PWD`, `--debug ... && strip`, `-dM`, `-fopenmp`, digit separators, a thin archive and more.

**Cause** A list of unsafe flags was matched against the unparsed command. The confirmation skipped unused inline functions with a scanner of its own.

**Fix** The node parses the command. A result moves only for a chain of plain calls with one compiler or linker, whose flags are all on a list (`relocatable_commands.go`), without scripts or files of flags.
A root in `-D` must be within a string. Any root in the preprocessor's output now counts, so the scanner is gone: an unused function can still fail an assertion or give a warning.

**Test** `TestOnlyKnownCommandsMoveToAnotherDirectory` in `test/userfiles`, and `TestOnlyListedProgramsAndFlagsAreRelocatable`. `TestAnotherDirectoryHitsOnlyForEqualOutputs` now expects a miss for an unused inline function with `__FILE__`, and the scanner's test went with it.
`TestMapThatMatchesMoreForOneUserMisses` checks its reason with `-I`, because the entry of its `-isystem` case now stays with its directory.

**Cost** One run each, on 4 cores of a busy host with 3 nodes. The cold builds took 40 s and 18 s, both before and after.

| A second user in another directory | Hits at d0559017 | Hits now | Edges on the client, before and after |
|---|---|---|---|
| GLib 2.74, Meson, release, 476 edges | 429 | 428 | 12, 14 |
| libgit2 1.5.1, CMake, release, 183 edges | 68 | 51 | 1, 1 |

**An intermittent test.** `TestOnlyKnownCommandsMoveToAnotherDirectory` saw a hit in 2 of 42 runs, with the right bytes. Three of its scripts wrote `out`, in random order. The
local run of one made the node's fact about `out` stale for the next, which was then repeated; by inference, that repetition hit its own entry in the same directory. Each
script now has an output of its own, with the same assertions, and 100 of 100 runs passed.
