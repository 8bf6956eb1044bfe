# prefix-map-breakpoint-makefiles: a prefix map in CMake's makefiles is not found
Ids: prefix-map-breakpoint-makefiles. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With makefiles and a map to `/usr/src/example`, no line breakpoint hits.

**Cause.** Only `build.ninja` and `compile_commands.json` were searched for maps.

**Fix.** So are the `Makefile` and each target's `flags.make`.

**Test.** `TestBreakpointStopsInExactlyItsFileUnderAPrefixMap` (test/native).
