# core-55: regenerations deadlocked on the streams of one connection

Ids: core-55. Tier 2. Status: fixed

**Found by** an independent model that tested the core.

**Symptom** After a node had returned with an empty disk, 400 threads needed the same 32 lost outputs, which depended on another lost output. No thread ended within 90 s.

**Cause** A gRPC connection allowed 4,096 concurrent calls. Calls of `Regenerate` used all of them, and their handlers waited for a nested call on the same connection.

**Fix** A connection has no limit on its calls. That also covers the pings, syncs and other calls that share it. One shared call for each artifact was rejected,
because over 4,096 distinct artifacts would still deadlock.

**Test** `TestOpenCallsDoNotBlockAnotherCallOnTheirConnection` in `internal/net/transport`.

**Cost** A call beyond the former limit has a goroutine in the server as well as in the caller. That memory was not measured. The limit did not bound an authenticated peer, which can open more connections.
