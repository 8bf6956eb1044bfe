# clients-24: lines of an excluded source reached the pool in a compiler's output

Ids: clients-24. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom.** An excluded source was compiled on the client. The line that a warning or an error quoted was then on the disks of nodes and controllers.

**Cause.** The output of every local command went to the build's log, the text of its failure, and the records for debuggers.

**Fix.** Nothing observes what a local command reads. So its output stays on the client if an `.allstopignore` applies anywhere in the project, or to a path that its arguments or output name, or if the output has a private key. The pool gets a notice instead. Looking only for the names of excluded files was rejected, because `cat` prints none.

**Test.** `TestOutputThatQuotesAnExcludedFileStaysOnTheClient` in `test/ninjapool`.

**Cost.** In a project with an `.allstopignore`, only the client prints and [saves](files-11.md) the output of local commands: `allstop logs`, debuggers and reports lack it. The first local output of a build costs one walk of the project; not measured.
