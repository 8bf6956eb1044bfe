# operator-60: `--html` and `trace -o` dropped the ACL of an existing file

Ids: operator-60. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** An overwritten report of mode 0600 with one ACL entry became readable by its group. Release d0559017 did not have this.

**Cause.** The fix of [operator-55](operator-55.md) renamed a new file over the old one, with its mode. With an ACL, the group bits of the mode are the mask.

**Fix.** `writeOutputFile` writes in place again. It first appends the new content, which it can undo if the disk is full, and only then overwrites the old content. Copying one more attribute would have left the next one.

**Test.** `TestOutputFileKeepsItsACL` (internal/cli).

**Cost.** As in d0559017, a kill during the write leaves a damaged file. So can a copy-on-write file system that another process fills between the two writes. `ulimit -f` must allow both versions together.
