# refused-builds-block-user: refused builds locked their user out

Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** After 1,000 refusals by the queue quota, each build was refused for 12 hours.

**Cause.** The reservation of the upload outlived the refusal.

**Fix.** The controller ends it with a command of its own. Doing so in the refused command would have changed the replay of stored Raft logs.

**Test.** `TestRefusedBuildLeavesNoUpload` (test/operations).

**Cost.** One more Raft command for each refusal. Uploads that were refused before the upgrade still expire after 12 hours.
