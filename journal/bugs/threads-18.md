# threads-18: a passed-on failure is shown twice if the name of its thread exceeds 200 bytes

Ids: threads-18. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A thread fails with the error of a thread that has a long name. `run` prints two `FAILED:` blocks.

**Cause.** The client indexed the failure under the truncated name from its span, and looked it up under the whole name from the quotation.

**Fix.** The key of `FailureIndex` has only the first 50 characters of the name, besides the id, node and attempt.

**Test.** `TestQuotedFailureOfAThreadWithATruncatedNameIsNotShown`.

**Cost.** One more match of a regular expression for each header.
