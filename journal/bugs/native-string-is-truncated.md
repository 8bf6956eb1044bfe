# native-string-is-truncated: Copy Value cuts a native string

Ids: native-string-is-truncated. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** It returned 200 characters.

**Cause.** GDB's `print elements`.

**Fix.** A request for the whole text repeats a cut string without that limit. Containers keep it.

**Test.** `TestEditorReadsLargeValuesAndHiddenGlobals` in test/native.
