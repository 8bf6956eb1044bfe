# many-directory-changes-stall-build: a command line with many `cd` words stalls the build
Ids: many-directory-changes-stall-build. Tier 2. Status: fixed

**Found by** a tester of the tracing of Make.

**Symptom.** A recipe with 600 pairs of `cd` had not started after 45 s, and took 17.8 s as a Ninja edge.

**Cause.** The search for rules repeated each word below all earlier directories, and appended each directory to the last, so the total length was cubic.

**Fix.** A directory is cleaned as a shell cleans it. Words are repeated below the first and the last seven, and a chain ends after 16 components. Each directory itself is still searched, with all below it.

**Test.** `TestScriptWordsGrowLinearlyWithTheDirectories` (internal/build/commandclassifier).
