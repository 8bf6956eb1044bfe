# storage-20: a private output is reported lost if its thread has moved

Ids: storage-20. Tier 2. Status: fixed

**Found by** an independent model that tested artifacts and recovery

**Symptom** A thread moves for its second command, its first node dies, and it returns a lost output instead of going back to the command. The same happened with an output in `write_tree`.

**Cause** Only a recovery marked outputs as unverified, and only handles that left the thread directly were checked.

**Fix** The replay after a move marks them too. `write_tree` syncs its files (storage-1), and so goes back for a lost one.

**Test** `TestMovedThreadGoesBackToACommandWhoseOutputIsLost` in `test/recovery`.

**Cost** A moved thread fetches each output from before its move when it first passes that on.
