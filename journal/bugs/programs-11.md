# programs-11: artifact get --output replaces a device, FIFO or link

Ids: programs-11. Tier 1. Status: fixed

**Found by** an independent model that tested build programs

**Symptom** The command succeeds, and the path has become a regular file.

**Cause** It renamed its download over any path. So did `profile`, `dump` and `credentials`, through `durablefile.ReplaceFile`.

**Fix** All of them refuse a path that exists and is not a regular file. Following a link was rejected: `/dev/stdout` can lead to a log that the shell appends to.

**Test** `TestOutputFlagReplacesOnlyRegularFiles` in `test/cli`.

**Cost** A link must be given by its target.
