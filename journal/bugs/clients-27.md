# clients-27: a test that read TERM or PWD failed on a node

Ids: clients-27. Tier 2. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** Such tests passed under ctest.

**Cause** Those variables were neither sent nor searched for.

**Fix** Tests get them, with `OLDPWD`, `SHLVL`, `COLORTERM`, `COLUMNS` and `LINES`. The directories that they name do not become readable for nodes.

**Test** `TestTestsOnNodesGetTheVariablesOfTheTerminalAndTheShell` in `test/suites`.
