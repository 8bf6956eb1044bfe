# operator-14: a running command read a `--hide` path that had been replaced

Ids: operator-14. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom** After a hidden file was replaced by a rename, or a hidden directory was created again, a running command read the new content.

**Cause** The kernel detaches a mount from a path that another namespace unlinks.

**Fix** The directory of each hidden path is now a mirror for each command, with an empty placeholder in that place. So are its ancestors, up to one that contains the agent's own directory, which nobody replaces.
A hidden link is hidden with the target that it has when the command starts. A mirror keeps the owner and mode of its directory.

**Test** `TestReplacedPathStaysHidden` in `test/isolation`.

**Cost** One mount for each entry of those directories, for each command that sees the node's files; not measured. A command cannot add or remove entries directly in those directories.

Mirroring all ancestors would make the home directory of a local cluster read-only. A first version skipped the ancestors in which the command may write, which left their replacement open.
