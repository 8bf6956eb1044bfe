# clients-45: adding `--env` repeated download steps, which destroyed edits

Ids: clients-45. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom.** The user passed `--env CDPATH=$CDPATH`, which changes nothing for local commands. Every edge ran again: an ExternalProject's download deleted edits, and its patch failed.

**Cause.** `findAdditionalReason` compared the flags, not the values that a local command gets.

**Fix.** A run records the names of the variables. A local script stays up to date if those keep their values and each new one has the value that the last run inherited (`ninjabuild/environment.go`). Compilations and edges that ran on the pool still run.

**Test.** `TestEnvFlagWithTheInheritedValueRepeatsNoLocalScript` in `test/ninjaparity`.

**Cost.** That of [final-9](final-9.md). A flag that does change a value still runs every edge, including a download, as documented.
