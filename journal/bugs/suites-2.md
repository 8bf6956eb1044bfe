# suites-2: a file that a server had open was replaced

Ids: suites-2. Tier 1. Status: fixed

**Found by** an independent model that tested the test runner.

**Symptom** A test on a node appended to the log of a fixture's server. The server's later lines went to an unlinked file, and a failing suite passed.

**Cause** The installation renamed a new file over the old. Its guard knew only the client's own running commands.

**Fix** The client asks the kernel for a write lease on each file that it replaces or removes, before and after that step. If another process has the file open, or another account owns it, the command runs on the client.

**Test** `TestChangesOfOtherProcessesDuringATestSurvive` in `test/suites`, and `TestFileThatIsOpenIsNeitherReplacedNorMoved` in `outputdownload`.

**Cost** On a file system without leases, such as NFS, a command that changes an existing file runs on the client. Outputs that compilers and linkers replace are exempt. NFS was not tried.

**Wrong guesses and failed attempts** Writing in place would keep the inode, but a kill would leave a truncated file.
