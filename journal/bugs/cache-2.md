# cache-2: the home directory was a root if HOME passed through a link

Ids: cache-2. Tier 1. Status: fixed

**Found by** an independent model that tested the cache and access to files.

**Symptom** With a build directory beside the sources in `~`, a shell on a node read every file of the home directory.

**Cause** `FindRoots` compared the resolved parent of the build directory with the unresolved `HOME`. An input directory that is a link to the home directory became a root too.

**Fix** Shared directories are compared by device and inode (`userfiles.DirectorySet`), for roots and for named paths. Beside `HOME`, the home directories of the account, of the caller of `sudo`, and of the owner of the build directory's parent count.

**Test** `TestHomeBehindALinkIsNoRoot` in `internal/build/poolsession`.

**Cost** One `stat` for each input directory and its ancestors; not measured.

**The reproduction** later reported the leak again. Its compilation has `-fconstexpr-loop-limit`, which the list of known flags lacked, so it ran on the client. Both of its users have one account there, which may open a local shell in the real files. The flag is now known.
