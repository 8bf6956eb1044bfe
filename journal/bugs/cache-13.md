# cache-13: `cache = True` missed state of the node, and outputs ignored a default ACL

Ids: cache-13, cache-15, cache-18. Tier 1. Status: fixed

**Found by** an independent model that tested the cache and access to files.

**Symptom** Stale hits after a change of a file in `/sys`, a directory's mode, an extended attribute or a hard link. A datagram to a server was not sent again. A result crossed nodes with different `--hide` paths or accounts. Outputs had mode 644 where a default ACL gives 660.

**Cause** None of these was recorded. A node creates files under the umask.

**Fix** Files of `/sys` are dependencies, and are read each time. The state of a node's path has a directory's mode, the link count and the extended attributes. Any socket but a Unix stream prevents caching, and so does the lookup of a hidden path.
A hidden path matches no entry, and the key has the account. A command that writes into a directory with a default ACL runs on the client.

**Test** `node_state_linux_test.go` in `internal/exec/fileview`, `TestCacheDoesNotMixNodesThatHideDifferentPaths` in `test/isolation`, and `TestOutputsFollowADefaultACL` in `test/ninjapool`.

**Cost** A build directory with a default ACL does not use the pool. `socket` and `socketpair` are intercepted for all families.

Giving the node the ACL's bits as its umask was rejected: a linker sets the execute bits by the real umask.
