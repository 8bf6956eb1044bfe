# Ninja builds: lost writes, wrong modes and uploaded secrets

The manual itself listed these differences from `ninja`. Each now has a test in `test/ninja`. Only the chosen designs were built, except where the text says otherwise.

| Fault | Chosen | Rejected |
|---|---|---|
| Of two concurrent edges that wrote one file, only the later one's version stayed. | The node reports whether a command appended to a file, read it first, or truncated it. `main` merges appends, repeats the edge after a read, and accepts a truncation. | Repeating every conflicting edge: a compiler wrapper with a log would make the build serial. Comparing content: a new file does not show whether it was appended to. |
| A write beside the uploaded directories vanished with the command. | The access list names it, and the edge runs on the client. | The same for any path outside the tree: a `ccache` directory on the nodes would make every edge local. |
| Modes were 644 or 755, so `cp -p` made a private file public. | Trees have permissions, for sources, outputs and directories. | One bit for a private output, which was built first. It covered neither directories nor copies. |
| Files that Git ignores were uploaded, secrets too. | An empty placeholder, and a second build for an edge that uses one | Leaving them out: a listing of their directory would be wrong, or would have to upload them. Running such edges on the client: one ignored header would make all compilations local. |

The private bit had a second defect. An encoded value stores equal artifacts once, so two outputs with equal content got one mode. Permissions are now part of an artifact's identity.

Repeated edges run one at a time, since N at once would take about N²/2 runs. An append to a file above 8 MiB, or with other permissions than 644, is repeated and not merged.

## Cost of asking Git

libgit2 without its tests has 182 edges. Three controllers and three nodes shared three cores of a host with a load average of up to 400. The versions ran in turn; the later one also inspects outputs for [the cache](action-cache.md#the-clock).

| Build | Before | After |
|---|---|---|
| Cold, one run | 25.1 s | 24.5 s |
| Warm cache | 0.85, 0.63, 0.69, 0.80, 0.77 s | 0.85, 0.83, 0.76, 0.64, 0.82 s |
| One edit | 0.97, 0.86, 0.80, 0.82, 0.72 s | 0.91, 0.89, 0.87, 0.87, 0.78 s |

`git ls-files` alone took 38 to 67 ms, which matches the difference of the medians. A build without changes does not call it.

## Details beyond the manual

**Tested projects.** Every file that these builds write equals Ninja's, except logs and Cargo's fingerprints, which differ between two runs of `ninja` too. None has an `.allstopremote`.

| Project | Generator | Edges | CPU time on the pool |
|---|---|---|---|
| LLVM 14: `llvm-as`, `llvm-dis`, `FileCheck` | CMake | 679 | 98% |
| protobuf 3.21 | CMake | 403 | 99% |
| GLib 2.74 | Meson | 1,421 | 97% |
| Crashpad of May 2022: the handler and two tests | GN | 298 | 99% |
| libgit2 1.5.1 | CMake | 632 | 99% |
| fmt 9.1 | CMake | 69 | 99% |
| GoogleTest with Clang's precompiled headers | CMake | 23 | 99% |
| GNU Hello as an autotools `ExternalProject` | CMake | 10 | Only the outer project |
| A Cargo library in a C program | CMake | 3 | Only the C program |
