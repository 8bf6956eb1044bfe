# bazel-server-crashes-after-hangup: the command after a hangup can fail

Ids: bazel-server-crashes-after-hangup. Tier 3. Status: open; the cause is not known

**Found by** `TestGeneratedActionsEqualThoseOfLocalBazel`, with Bazel 7. It was seen once, in fewer than ten runs.

**Symptom** `allstop bazel` got `SIGHUP` during an action. The next command waited for Bazel's server, which then crashed with a `java.lang.AssertionError`, so that command built nothing.

**Cause** Bazel's client dies of `SIGHUP`, and its server stays in the command, also without Allstop. Suspected: the server does not survive the end of its remote executor at that point.

**Fix** None was attempted.

**Test** The differential test may fail for the command that follows that signal, and then replaces the server. That command is `info`, not a build, and has not shown the crash yet.
