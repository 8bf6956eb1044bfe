# message-listing-fails-stopped-build: a listing of messages failed the stopped build

Ids: message-listing-fails-stopped-build. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** `inspect BUILD messages` failed a build with 560,000 pending messages for its memory.

**Cause.** The node kept a sorted description of every message, of about 140 bytes each.

**Fix.** It keeps 16 bytes for each, and describes only those of a page. A heap scan drops that index before it measures.

**Test.** `TestMessageIndexAllocatesNothingForEachMessageOfAMailbox`.

**Cost.** A page that is filtered by thread describes each message that it skips.
