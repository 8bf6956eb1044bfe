# ninja-7: console edges corrupt --json, and -k -1 is refused

Ids: ninja-7, ninja-15. Tier 3. Status: fixed

**Found by** an independent model that tested Ninja builds.

**Symptom** With a pool, the output of `install` preceded the JSON object. `-k -1`, `-j 08` and `--verb` were usage errors.

**Cause** A console command got the process's own stdout, although `--json` had moved the status lines to stderr. pflag reads a leading 0 as octal, and has no abbreviations.

**Fix** A console command writes where the status lines go. `-k` and `-j` are decimal, a negative `-k` is no limit, and Ninja's long flags may be abbreviated.

**Test** `TestConsoleEdgeLeavesTheJSONOutputAlone` in `test/ninjapool`, and `TestFlagsAreSpelledAsForNinja` in `test/ninjaparity`.

**Cost** None.
