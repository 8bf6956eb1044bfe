# reapi-keeps-transient-failure: an invocation keeps an outage's error

Ids: reapi-keeps-transient-failure. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom** After an outage of 3 s during its first action, every retry of an invocation got the old `UNAVAILABLE`.

**Cause** `sync.OnceValues` kept the error of the build's start.

**Fix** Only a started build is kept.

**Test** `TestFailedStartOfABuildIsRepeated`.

**Cost** None.
