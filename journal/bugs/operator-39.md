# operator-39: a download goes on after `share --remove`

Ids: operator-39. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** An `artifact get` that had 0.5 MB of 300 MB when `share --remove` returned received the whole file.

**Cause.** `Download` checked access only at its start. So did `GetTrace` and `ListMessages`.

**Fix.** All three check access and the controller's lease before each message. What the controller had sent before, at most a flow-control window of 4 MiB and one message, still arrives.

**Test.** `TestRemovedShareEndsOpenStreams/download` fails without the fix.

**Cost.** One lookup for each chunk of 256 KiB.
