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

With three devices, `du -x` [left out files](bugs/remote-edge-omits-files-of-one-file-system.md). The agent therefore also answers the `stat` family of `--remote` programs and actions, with the device of the root.
Known compilers, linkers and archivers keep the kernel's values, since a pair of device and inode still identifies a file. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Both layers on the disk | Two ptrace stops for every system call. |
| Both layers in the command's tmpfs | The lower layer would be rebuilt for each command, without hard links into the cache. |
| The layer in the high bits of the inode number | It needs no state, but `st_ino` would differ from `d_ino`, which `find` can use in its place, and overflow in 32-bit programs. |
| **A file keeps its number unless another device has shown it** | Chosen. Directories get an offset, since they and the files of a tmpfs both count from 1. A bitmap bounds the memory. |
| No memo at all, as for tests | Only the memo of `stat` is dropped. Those of `open` and `readlink` cover most of GCC's calls. |

Medians in ms from the request to the verified result, on three local nodes and two cores of a shared host with a load of about 100. The versions alternated.

| Command | Before | After |
|---|---|---|
| `/bin/true`, 100 times | 14.6, 14.4, 11.4 | 13.0, 12.6, 12.3 |
| `cc` of five headers as a known compiler, whose path is unchanged, 25 times | 68.7, 74.1, 56.4 | 74.0, 68.0, 63.1 |
| The same as an arbitrary program | 66.4, 72.7, 57.9 | 77.5, 71.0, 68.1 |
| 5,000 calls of `stat` in Perl, 7 times | 97, 101, 91 | 328, 277, 271 |

## Inode numbers in listings

The choice above left `d_ino` [different from `st_ino`](bugs/remote-edge-lists-other-inodes.md) for directories and for unfetched files. Only the last option was built.

| Option | Verdict |
|---|---|
| Show the layer's number in `stat` | A placeholder's number ends with it, and a directory's changes with the first write below it. |
| The client's numbers, as for a test | A round trip for each directory and status, and a move to the client for each case that it cannot describe. |
| **Answer `getdents64`, and reserve a number for each path that has not been looked up** | Chosen. |

Medians of 21 runs in ms, on three local nodes and four cores of a host with a load of 150, alternating. "After" also has the client's ids and the intercepted locks.

| Script | Before | After |
|---|---|---|
| `true` | 8.8, 10.6, 12.4 | 12.3, 11.5, 11.6 |
| `ls -fR` of 100 directories with 1,000 files | 85, 83, 87 | 161, 152, 233 |
| `cat */*` of those | 166, 159, 191 | 257, 254, 247 |

That version made an `lstat` in the upper layer for each listed name, and 200 listings of 3,000 names took 6.5, 6.9 and 6.9 s. Without it they take 1.2, 1.3 and 1.3 s, against 0.7, 0.7 and 0.6 s with the kernel's answers, at a load of 300.
Under 300 pauses and a timer's signals, each of 1,200 such listings was complete, with both freezers.

## The tests

`test/harness/filescripts` generates writes, globs, listings, renames and reads. Each script runs on a node and in a plain directory, first on a cold layer and then on warm ones.
With `xino=on`, the comparison of outputs failed for four of six seeds of `test/userfiles`; the other two ended earlier, in a refusal that the generator now avoids. Both tests of `test/suites` failed.
