# repeat-discards-crashes: `--repeat` passes after crashes

Ids: repeat-discards-crashes. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom** A test aborted in 1 of 150 runs, after it had appended to a log in `TMPDIR`. `--repeat until-fail:1500` printed "passed (1500 runs)" after 8 to 11 such runs.

**Cause** A run that needed the client was replaced by one local run, and the series went on. Passes counted, and runs on the way to a failure were drawn again.

**Fix** The first refusal moves the whole series to the client, with a count of 0. A run that has not passed and is repeated on a node, for a stale file or after a yield, restarts the count. Once as many passes are void as the series has runs, it moves too.

The refused run itself cannot count as a failure, because it was ended before its outcome was known.

**Test** `TestRepetitionCountsNoPassBesideARefusedRun` in `test/suites`, and `repetition_test.go` in `internal/build/testsuite`.

**Cost** Such a series takes as long as under `ctest`. A debugger's restart of a run, or a node's shortage, moves it too.
