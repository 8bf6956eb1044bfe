# drain-fails-command-that-waits-for-regeneration: a drain failed a command that waited for a regeneration

Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** The build failed with "has no readable copy … context canceled".

**Cause.** The handover withdraws the job by cancelling it, and `useArtifact` reported that as a failed regeneration.

**Fix.** It returns the error of its context.

**Test.** `TestCancelledRegenerationIsNoLoss` (internal/node/executor).

**Cost.** None measured.
