# prefix-map-breakpoint-other-file: a breakpoint also stops in another file of its name
Ids: prefix-map-breakpoint-other-file. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** Under `-ffile-prefix-map=SOURCE=.`, a breakpoint in `library/util.c` also stops in `util.c`.

**Cause.** A suffix was an alias unless the build directory had such a file.

**Fix.** An alias is dropped if undoing any map leads to another file.

**Test.** `TestBreakpointStopsInExactlyItsFileUnderAPrefixMap` (test/native).
