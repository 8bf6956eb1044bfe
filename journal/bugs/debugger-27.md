# debugger-27: a crash on a node ignored `.dwo` and `.gnu_debuglink` files

Ids: debugger-27. Tier 1. Status: fixed

**Found by** an independent model that tested the debugger's clients.

**Symptom** A test or remote edge showed `update_counter:2` for a line of the inlined `store_value`, or had no symbols.

**Cause** The unwinder reads the lower layer of the overlay, which has only the files that the command has looked up.

**Fix** The unwinder asks the agent for each debug file that it misses, and the agent fetches it from the roots of the view without recording a dependency. `allstop gdb` then has them too, also after the client has exited. A `.dwo` file must have the id of its skeleton unit. Without it the frame has no line, because the function of that line is unknown.

**Test** `TestStackOnNodeUsesSeparateDebugInformation` in `test/native`.

**Cost** Up to 2 s for the files of one command; a slower download leaves them out. Split DWARF 4, whose `.dwo` files were never read, now has no lines.
