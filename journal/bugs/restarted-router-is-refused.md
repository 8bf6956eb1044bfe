# restarted-router-is-refused: a restarted router did not rejoin

Tier 3. Status: fixed

**Found by** a tester of 59494dbc.

**Symptom.** With all routers in one zone, one that had left on `SIGTERM` was refused as a new one, and its `/healthz` answered 200.

**Cause.** It was removed within a second of its departure, and the health check did not require the registration.

**Fix.** A router that could not join anew stays registered for 5 minutes. `/healthz` of a node answers 200 only once the pool lists its incarnation, so a rolling restart also waits for successors.

**Test.** `TestRouterThatCouldNotRejoinStaysRegisteredForARestart` (internal/control/controller).

**Cost.** None measured.
