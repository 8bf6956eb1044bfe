# ninja-4: a killed client leaves a partial output that both tools accept

Ids: ninja-4. Tier 1. Status: fixed

**Found by** an independent model that tested Ninja builds.

**Symptom** After `ninja -t clean`, SIGKILL or SIGPIPE of the client left 1 of 4 rows in an output, and both tools said "no work to do".

**Cause** The old line of the edge in `.ninja_log` stayed valid while its command ran. Only the missing output had made the edge run, and the partial one ended that reason.

**Fix** Before any command starts, `logs.invalidateEntries` appends a line with the hash 0 and the time 0 for each output. It keeps the duration. The migration of state version 2 first gave every line the hash 0, and now only the suspect ones ([clients-39](clients-39.md), [files-16](files-16.md)). A directory without a state is recognized by a lock file without `.allstop/holder`.

**Test** `TestPartialOutputOfAKilledBuildIsOutOfDate` in `test/ninjaparity`, and `TestWrongOutputOfARelease` in `test/upgrade`.

**Cost** A rebuilt edge adds two lines to `.ninja_log`, which is now compacted at half superseded lines instead of two thirds. The state has version 3, and each build directory of d0559017 is compiled once more.
