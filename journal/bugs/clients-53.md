# clients-53: the arguments of local processes carried excluded files to the pool
Ids: clients-53. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom.** A test on the client ran `upload --token "$(cat token.txt)"` and timed out. Its failure cut on the nodes had the excluded token.

**Cause.** Only the output of a local command passed through the output policy, and not the arguments of its processes.

**Fix.** Each report of processes applies that policy to their arguments. It keeps the name of the program and the text of the command line. The command line of an edge or test, and the variables that a test defines, reach the pool wherever they were defined. Without an `.allstopignore`, arguments are sent as output is, also if they quote a variable.

**Test.** `TestArgumentsThatQuoteAnExcludedFileStayOnTheClient` (test/ninjapool).

**Cost.** In a project with rules, debuggers show `(withheld)` for such arguments. Without rules, each process with other arguments than its command line needs a search for rules; that time was not measured.
