# Edits that a later build did not notice, and one that it imagined

## Problem

A known limit said that a remote edge compares a file over 64 KiB in the build directory by size and modification time only. The question was whether a wrong result could be accepted.

**Not within a build.** [The acceptance](user-files.md#design) compares facts, which have a SHA-256 and are read again whenever the inode or ctime changes, at any size.
The limit was in the state that decides whether the *next* build runs the edge. Ninja would not have run it either, but [the manual](../docs/ninja.md#when-an-edge-runs) promises that Allstop does. Reading that code showed two more holes.

| Edit of a file that a remote edge has used | Before | Change |
|---|---|---|
| It keeps the size and time of a large file in the build directory | Stale output, in a test | The size limit only spared hashing objects and libraries again. The exemption is now for what it meant: the declared inputs that an edge produces. |
| `mv` or `cp -p` puts an older file there, between the acceptance and the end of the download | Stale output, in a test: the state recorded the new file as the one that was used | See below. |
| It comes between the `lstat` and the hash, and keeps size and time | The hash was that of the new content (from reading) | The status is compared again after the hash. |

For the second, a ctime after the start of the run would be proof enough, except that the download of a prerequisite's undeclared output has one too. Counting those would leave work after a build.
So the engine asks the file server whether the path still has the fact that the node reported. The test holds the download with `--targets-only`, so it needs no slow link.

The first version asked only if the ctime was new, and an independent audit broke it within the hour: `mv include old; mv other include` replaces every header and changes the ctime of none. All 8 of its builds kept a stale object.
The engine now asks for every used file, and passes the status that it has read anyway. If that is the status of the server's last observation, the answer needs no system call.
The same swap between two builds was missed if both files were written in one clock tick, as `tar` does, so a version now covers the inode too.

The audit also showed that a *local* edge misses an older file that is put in place while it runs. Ninja misses it too, and nothing records what a local command has read.
A new ctime cannot be the rule there, since a build's own `ln` or `chmod` of a source would leave work after every run. The manual had promised more than that, and now names the modification time.

One window remains. A downloaded output counts as unchanged while its ctime is. Before Linux 6.13, an edit that restores its size and time within the same tick, 1 to 10 ms after the installation, keeps that too.
Closing it would hash every output twice.

## Cargo's generated sources

After a Cargo build, `allstop ninja -n` listed two edges that `ninja` did not. A build script had written `target/.../out/text.txt`, which Cargo names in its depfile. No edge declares that file, so it was "a source that changed while the command ran".

A local command is not observed, so the writer is unknown.

| Option | Verdict |
|---|---|
| Ignore discovered inputs in the build directory | Not built. With `build.ninja` beside the sources, that is every header. |
| Ignore those that the last depfile lacked | Not built. In a first build, that is every header too. |
| The file's birth time is after the start | Not built. Editors save by renaming a new file. |
| **The birth time of its directory is after the start** | Chosen. Nobody edits a file in a directory that did not exist when the command began. |

The directory is new only once, so the file joins the outputs that the state watches, and later runs recognize it there. On a file system without birth times, one further build follows, as before.
The check looked only at the newest input, which would now hide an edit behind the generated file. It looks at all.

The test found a related fault on the pool. A remote edge with `restat` logged its start time, which is a few nanoseconds before the file that it generates, so Ninja had work after every build. It now logs the later of the two.
