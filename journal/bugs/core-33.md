# core-33: the unused capacity of lists, dicts and tuples was charged to no build, so another build failed and the agent grew past its limit

Ids: core-33. Tier 1. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** A thread that kept 400 cleared lists of 100,000 elements succeeded on a node with a heap limit of 144 MiB, and a build that held 10 MB there failed.

**Cause.** The heap scan used `value.GetShallowSize`, which counts the length. The interpreter keeps the array or table of a cleared collection, the elements that
`pop` has removed, the whole of a sliced tuple, and one array for all rows of `enumerate`, `zip` or `items`. Artifact handles, ranges, bound methods, the results of
`elems` and ints beyond 32 bits counted as 0 bytes.

**Fix.**
- The scan uses `value.GetRetainedSize`, which counts capacity, overflow buckets, handles and boxed values. Step counts still use the length.
- `pop` and `remove` clear the slot that they free, and each row gets an array of its own.
- A sliced tuple of more than 4 KiB is followed with a weak pointer, as long strings are.

**Test.** `TestChargeOfAThreadMatchesItsLiveHeap` (internal/language/interpreter) compares the charge with the growth of the live heap. `TestHiddenMemoryHarmsNoOtherBuild`
(test/memory), case "unused capacity". Both failed before the fix.

**Cost.** One more allocation for each row of `enumerate`, `zip` and `items`. Unused capacity also counts towards a thread's limit of 1 GiB.
