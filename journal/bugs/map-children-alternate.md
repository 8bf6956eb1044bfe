# map-children-alternate: the keys and values of a map alternate

Ids: map-children-alternate. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** `{0: 70}` expanded to `[0]=0 [1]=70`.

**Cause.** GDB's hint `map` was ignored.

**Fix.** Each value is named by its key. That fix preceded this report.

**Test.** `TestEditorShowsMembersAndMapEntriesWithTheirValues` in test/native.
