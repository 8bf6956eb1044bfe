# ninja-13: a repeated run sees its own and later edges' pending writes

Ids: ninja-13, suites-7, suites-15. Tier 1. Status: fixed

**Found by** independent models that tested Ninja builds and the test runner.

**Symptom** After one node crash, `objcopy --only-keep-debug` ran again on the stripped program, and a repeated test found the directory of its first run.

**Cause** All runs share one view, in which accepted changes count as present. A lost result stayed in it during its repetition, and so did the results of its dependents.

**Fix** `RepeatAttempt` discards the acceptance of an attempt before the next. An edge of which a dependent has been accepted repeats on the client, whose disk has only what precedes it. Two related faults came from reading: discarding a change exposed the disk although an earlier change of the path was pending, and a result did not wait for the run that had created its directory.

**Test** `TestRepeatedEdgeSeesNoWriteOfALaterEdge` and `TestRepeatedEdgeSeesNoWriteOfItsLostRun` in `test/ninjapool`.

**Cost** After a loss, the accepted dependents always run again, also if the repetition has the same digests. Those with accepted dependents of their own run on the client. Not measured.

**Wrong guesses and failed attempts** The first tests passed without the fix. Their commands opened a lost declared output, which made the old code discard the result for another reason.
