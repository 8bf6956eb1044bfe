# pool-9: a refused clone of a node stalled builds
Ids: pool-9. Tier 2. Status: fixed

**Found by** a model that ran the reproduction of [operator-5](operator-5.md) again on a loaded host.

**Symptom.** A second agent with the credentials of n1 was refused, but builds of 3 s had not ended after 40 s. This happened to 9 of 50 builds, in 5 of 10 runs.

**Cause.** A router keeps one link for each node name, and a new link replaces the previous one. An agent connected to a controller's router before it sent its hello.
So the clone had the link of n1 for the 1.5 s of each refusal, and tried again within 0.5 s. The original kept its sessions and counted as alive, but most messages of its threads were lost.
A clone that had been accepted while the original was paused also kept redialling the dedicated routers after the original returned. No delay of a build was measured in that case.

**Fix.** An agent connects to a controller's router once its hello is accepted, concurrently with the bulk link, and completes the session only when it has both.
An agent that is refused as a duplicate, and follows no pool view, disconnects from the dedicated routers. All 70 builds of 14 runs then succeeded.

**Test.** `TestRefusedAgentDoesNotConnectToRouter` (internal/net/membership), `TestReplacedCloneDisconnectsFromDedicatedRouter` (test/operations).

**Cost.** A joining node is listed as alive for the duration of one dial before it has its router link. It gets no frame of a build in that time.
