# clients-30: three file operations fail only on a node

Ids: clients-30. Tier 2. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** A hard link into `TMPDIR` failed. A shared mapping of an input does not show a later write. `st_nlink` of a directory differs.

**Cause** `TMPDIR` is another file system. From reading: a mapping stays on the lower file after overlayfs has copied it, and a node creates only the subdirectories that a command uses.

**Fix** A test that links into or out of `TMPDIR` runs on the client. The others were not attempted: a node sees neither mappings nor the use of a field of `stat`.

**What is left** Both are properties of overlayfs, from reading: it reports one link for a directory that is in two layers, so creating all subdirectories would not suffice, and it does not move a mapping to the copy.
Sending every test that examines a directory, or writes a file that it has read, to the client would send most tests there. A fix needs another file system for the view.

**Test** `TestHardLinkIntoTheTemporaryDirectoryWorks` in `test/suites`. `TestDirectoryHasTheLinkCountOfTheClient` shows the link count, as an expected failure.

**End** Fixed for a test that fails on a node; the differences remain, so one can still pass because of them: see [tests on nodes](../tests-on-nodes.md).

**Closed.** Fixed for mappings (`TestMappingOfAnInputShowsALaterWrite`). For link counts see [the review](../tests-on-nodes.md#review).

**Ended.** The node answers with the client's values: see [a test sees the values of its client](../values-of-the-client.md).
