# large-member-array-hang: a struct with a large array hangs or has no members

Ids: large-member-array-hang, large-local-array, long-array-of-structs-has-no-elements. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A member of 4 MiB got no response, and a local struct above 64 KiB showed only an error.

**Cause.** GDB creates an object for every element, whatever range is listed, and refuses to print a value above `max-value-size`.

**Fix.** A long array is listed through a slice of its first 500 elements, and a value that is too large to print keeps its children. Raising `max-value-size` failed: printing 4 MiB of zeros took over 15 s. A tester then found that the slice itself was subject to that limit, so 600 structs of 200 bytes had no elements; it is raised while the slice is created. A long array below a pretty-printer has no expression to slice, and ends at the timeout.

**Test.** `TestEditorReadsLargeValuesAndHiddenGlobals` in test/native.
