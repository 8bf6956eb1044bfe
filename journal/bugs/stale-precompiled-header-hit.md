# stale-precompiled-header-hit: a cached precompiled header has an old time

Ids: stale-precompiled-header-hit. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom** `clang -c pch.h -o pch.h.gch.tmp` hit an entry from before a `touch` of the header, and every later compilation failed.

**Cause** Only `-x ...-header` and the suffix of the output made times part of the key.

**Fix** A header or a module interface as an input does so too, as does the joined form `-xc-header`.

**Test** `TestUsesOfTimeAreReported`.

**Cost** Such a command is shared only between checkouts whose files have equal times.
