# debugger-10: a stale comprehension variable hid a local

Ids: debugger-10. Tier 1. Status: fixed

**Found by** an independent model that tested the debugger's clients.

**Symptom** Inside `list_files(path)` of `[... for path in list_files(path)]`, the caller showed the last element of the previous round as `path`.

**Cause** The scope ran from bracket to bracket, but the first iterable belongs to the enclosing scope.

**Fix** The scope excludes the first iterable ([operator-47](operator-47.md)).

**Test** `TestComprehensionVariableShadowsLocalOnlyInItsScope` in `internal/language/interpreter`.

**Cost** None.
