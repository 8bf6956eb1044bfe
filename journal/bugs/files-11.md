# files-11: with an .allstopignore, the compiler error of a detached build was lost

Ids: files-11. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds and test suites.

**Symptom** After `allstop ninja --detach` in a project with any `.allstopignore`, `wait` printed only "The client does not send this output". No log and no file had the diagnostic. d0559017 was right.

**Cause** The fix of [clients-24](clients-24.md) relied on the client to print what it withholds. After `--detach`, or a debugger's `detach`, nothing reads the client's output.

**Fix** `poolsession/withheld_log.go` appends each withheld warning and failure of an edge or a test to a file on the client, and the notice names that file. An `.allstopignore` beside it keeps it from nodes.

**Test** `TestDetachedBuildSavesWithheldOutputOnTheClient` in `test/ninjapool`. `withheld_log_test.go` covers the retention and an unwritable cache directory.

**Cost** `wait` prints a path, not the text. Each build with such output leaves a file for at least 7 days, also in the foreground. If that file lies in the project, later builds withhold their local output until it is removed.

**Rejected** Sending the output of a source that is not excluded: nothing observes which headers a local command reads. The build directory as the default location: its `.allstopignore` would outlast the user's.
