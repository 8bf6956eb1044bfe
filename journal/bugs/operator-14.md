# operator-14: a running command read a `--hide` path that had been replaced

Ids: operator-14. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom** After a hidden file was replaced by a rename, or a hidden directory was created again, a running command read the new content.

**Cause** The kernel detaches a mount from a path that another namespace unlinks.

**Fix** The directory of each hidden path is now a mirror for each command, with an empty placeholder in that place. So are its ancestors, unless the command's account may write there.
A hidden link is hidden with the target that it has when the command starts. A mirror keeps the owner and mode of its directory.

**Test** `TestReplacedPathStaysHidden` in `test/isolation`.

**Cost** One mount for each entry of those directories, for each command that sees the node's files; not measured. A command cannot add or remove entries directly in the directory of a hidden path.

Mirroring all ancestors would make the home directory of a local cluster read-only. So if a whole ancestor is replaced, inside a directory in which the command's own account may write, a command that is running then sees the new one.
