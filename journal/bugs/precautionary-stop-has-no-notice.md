# precautionary-stop-has-no-notice: a successor's stop came without its notices

Ids: precautionary-stop-has-no-notice. Tier 3. Status: fixed

**Found by** a tester of 6d2c6a85.

**Symptom.** A build's coordinator and only node were killed. The debugger showed a pause that nobody had requested, without the notice of its cause.

**Cause.** A successor sent its notices when it published the stop, and no session can reconnect before that.

**Fix.** A session that connects during a stop gets the notices of a precautionary stop, a cancelled step and unlisted nodes.

**Test.** `TestSessionIsToldWhyASuccessorHasStoppedTheBuild` (test/stops).
