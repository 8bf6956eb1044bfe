# bazel-frame-source: a native frame under Bazel or Make has no source

Ids: bazel-frame-source. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** At a function breakpoint in a `cc_test`, the frame names its file and line, but an editor shows no code.

**Cause.** Only Ninja's logs said which text a compiler has read.

**Fix.** The client records the sources and objects of each output with debug information, under that output's digest. A frame has its text if the records lead from its program to that file, and all agree with the file's content. Archives are read by member, since Make runs `ar` on the client.
One object without a record could have any text of any header, so its program gets none. That applies to what plain `make` or `bazel`, a prebuilt library or a call that `allstop make` left on the client has contributed, and to clients of `allstop reapi`.

Rejected: taking a file that is older than the program, or than the start of Bazel. A Makefile that omits a header, or a prebuilt library with the same names, would then show other lines.

**Test.** `TestNativeFrameHasOnlyTheSourceThatMakeHasCompiled` (test/makepool) and `TestBazel`.

**Cost.** Only for outputs with debug information, the client hashes the output and the objects and sources among its inputs, and writes one file. That was not timed.
