# signals-10: a file that the user supplied after a generator had failed was truncated

Ids: signals-10. Tier 1. Status: fixed

**Found by** an independent model that tested interrupts and timeouts.

**Symptom** A generator without inputs (`FETCH >$out`) failed, and the user supplied its output. The next build ran the command again, which truncated the file.

**Cause** The fix of [signals-6](signals-6.md) treated the invalidated log entry as out of date, whatever had happened to the output since.

**Fix** That fix is reverted.

**Test** `TestFailedGeneratorKeepsSuppliedOutput` in `test/ninjapool`.

**Cost** signals-6 is open again.
