# K32: stops are partial while a recovered thread replays, and under packet loss

Ids: K32. Tier 2. Status: partly fixed (such a stop is still announced as partial; `refresh` completes it)

**Found by** the project's own journal.

**Symptom.** A stop lists a replaying thread as `lost`. With 2% packet loss about 3 stops in 600 were partial.

**Cause.** A stop is published after 230 ms, and a replay or a retransmission can take longer.

**Fix.** Since K19, `refresh` also completes a stop during which the shard moved. A shorter replay needs a prepared owner, which was not built. Packet loss was not measured again.

**Test.** `TestStopIsCompleteBesideAReplay`, an expected failure.

**Cost.** None.
