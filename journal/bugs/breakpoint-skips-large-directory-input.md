# breakpoint-skips-large-directory-input: a source in a large directory artifact has no breakpoints
Ids: breakpoint-skips-large-directory-input. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A line breakpoint never stops if its source came from a directory of over 64 MiB.

**Cause.** The node read the whole artifact into memory to find the digest of the source.

**Fix.** It streams the artifact, so there is no limit.

**Test.** `TestBreakpointAppliesToOneOfTwoSourcesThatAreStagedUnderOneName/large_directory` (test/native).

**Cost.** One pass over the artifact for each source and node.
