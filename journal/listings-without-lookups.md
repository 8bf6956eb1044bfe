# A listing must look up no entry

## Problem

The lower layer of a view is updated lazily: a path just before its first lookup, and a directory's names just before its listing.
Until then an entry is an empty placeholder, or the file of an earlier command. That is sound only if every lookup follows an intercepted call.

5a18b9c7 moved the upper layer to a tmpfs, and added `xino=on` to keep one device number. With that option, overlayfs computes `d_ino` of a merged
directory by looking up each entry. A directory is merged once the command has written at or below it. The kernel kept those dentries, so the command read the placeholders.

The test of random operations missed it, because it used only trees, whose directories are complete when they are opened.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Fetch all files of a listed directory, as for a tree | It would send files that no command needs, such as all of a build directory. |
| Fill a placeholder in place | The overlay keeps its mode, and a link cannot be changed in place. |
| Remount to drop the dentries | It races with other listings, and changes the inode numbers of copied files. |
| Merge the layers in the agent | It needs every variant of `getdents`, and fails under a tracer of the command. |
| `xino=off` for a user's files | Chosen. It is explicit, because some kernels default to `auto`. Trees keep `xino=on`. |

## What `xino=off` changes

Directories, files of the lower layer and files of the upper layer have three device numbers, and their inode numbers overlap. A directory's number changes when the kernel evicts it.

A test sees its client's values, but the translation was keyed by the inode number alone. It is now keyed by device, number and type. A new directory is also known by its inode in the upper layer.

Any other command sees the three devices, as in a container on an overlay of two file systems. A pair of device and inode still identifies a file. `du -x` would leave out files.

## The tests

`test/harness/filescripts` generates writes, globs, listings, renames and reads. Each script runs on a node and in a plain directory, first on a cold layer and then on warm ones.
With `xino=on`, the comparison of outputs failed for four of six seeds of `test/userfiles`; the other two ended earlier, in a refusal that the generator now avoids. Both tests of `test/suites` failed.
