# statx-accepts-invalid-arguments: `statx` succeeds with a reserved bit in its mask

Ids: statx-accepts-invalid-arguments. Tier 3. Status: fixed

**Found by** a tester of e7aa48992. For `--remote` programs and actions it was new with bfc20ab90.

**Symptom** `statx` with `STATX__RESERVED` succeeded on a node, instead of failing with `EINVAL`. So did one with both synchronization flags.

**Cause** The agent answers the call, and checked only for unknown flags.

**Fix** It leaves both kinds of call to the kernel, also for a test.

**Test** `TestStatxRefusesInvalidArguments`.

**Cost** None.
