# prefix-map-breakpoint-missed: a relative prefix map hides line breakpoints
Ids: prefix-map-breakpoint-missed. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With Clang and `-ffile-prefix-map=SOURCE=.`, no line breakpoint hits.

**Cause.** The debug information appends the mapped name to the compiler's directory, and relative replacements were ignored.

**Fix.** A breakpoint's aliases include the mapped name, also appended to each directory in which the build compiles, unless that names another file.

**Test.** `TestBreakpointStopsInExactlyItsFileUnderAPrefixMap` (test/native).
