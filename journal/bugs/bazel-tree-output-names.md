# bazel-tree-output-names: names outside ASCII in a directory output are changed or lost

Ids: bazel-tree-output-names. Tier 1. Status: fixed up to Bazel 7; not examined for Bazel 8

**Found by** a tester of 6d2c6a85, with Bazel 7.7.1.

**Symptom** An action wrote `日本` and `中国` into a declared directory. `allstop bazel` exited with 0, and left one file named `??`. With `café` the build failed.

**Cause** Bazel holds each byte of a name as one code point. It converts the declared paths of a result from UTF-8, but not the names in a `Tree` or the target of an output link. The bytecode of `RemoteExecutionService.parseDirectory` lacks the conversion in 6.6.0, 7.3.1 and 7.7.1, and has it in 9.0.0.

**Fix** A client that calls itself Bazel 7 or older gets those texts with one code point for each byte. Any other gets UTF-8, as the API requires. No Bazel 8 could be installed, so it is unknown which of its releases convert them; the wrong form would damage the names of those that do.

**Test** `TestOutputDirectoryKeepsNamesOutsideASCII` with real Bazel, and `TestOnlyBazelBeforeVersion8GetsACodePointForEachByte`. There is none for Bazel 8.

**Cost** None.
