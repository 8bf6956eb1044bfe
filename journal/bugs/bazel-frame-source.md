# bazel-frame-source: a native frame under Bazel or Make has no source

Ids: bazel-frame-source. Tier 3. Status: open (no attempt)

**Found by** a tester of e8326789.

**Symptom.** At a function breakpoint in a `cc_test`, the frame names its file and line, but an editor shows no code.

**Cause.** Only Ninja's logs say which text a compiler has read.

**Test.** None. The manual states the limit.
