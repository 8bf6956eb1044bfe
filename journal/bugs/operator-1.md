# operator-1: a stale request undid a later one
Ids: operator-1. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** A controller that returned from a partition applied an old `share`, after the client had repeated it elsewhere and a `share --remove` had been confirmed.

**Cause.** Raft batches are deduplicated for each controller, so a client's two attempts were two commands, and neither had a precondition.

**Fix.** A client first gets a stamp: a random id and the number of requests applied so far. All its attempts carry that stamp, and the state machine applies one only if no request since
had the same id or subject (`poolstate/requests.go`). A client whose request lost against a concurrent one gets a new stamp. A request that changes nothing, such as `drain --undo` of a node in service, is recorded too.

| Command | Protection |
|---|---|
| Share, drain, node removal, revocation, addition and removal of a controller | The client's stamp |
| Submission, node registration | A stamp of the controller. A repeated submission no longer adds an audit record. |
| Coordinator assignment, build update | The term, as before |
| Reservation, cancellation of a queued build, expiry | Idempotent, and nothing undoes them |

**Test.** `TestDelayedRequestDoesNotUndoALaterOne` (controller), `TestRequestIsAppliedOnceAndNotAfterALaterOne` (poolstate).

**Cost.** One more round trip for those client commands. The state keeps the last 16,384 requests; an older stamp gets an error.

**Rejected.** Dropping the batch at its caller's timeout, or a stamp of the controller alone: a paused controller reads the request only after the later one has been confirmed.
