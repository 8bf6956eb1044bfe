# clients-9: after a local compilation, a header that hides one in the depfile was missed in five more cases

Ids: clients-9. Tier 1. Status: partly fixed (flags from a wrapper or a command substitution)

**Found by** an independent model that tested the clients.

**Symptom** A new header was missed, as under Ninja, if it arrived by a moved directory or a retargeted link, or if the include path came from `CPATH`, `-idirafter` or a response file other than the edge's `rspfile`.

**Cause** The check needed a new change time on the header itself, and read only `-iquote`, `-I` and `-isystem` from the command.

**Fix** A run records the inode of each searched directory, and all files of a replaced one count as new. `ninjabuild/include_path.go` reads the further flags of GCC and Clang, their variables, shell variables, nested response files and the default directories of the sysroot. The run stores that path if the text of the command gives another. Flags that only a wrapper or a command substitution supplies are not seen, because local commands are not observed.

**Test** `TestNewHeaderHidesAnotherAfterALocalCompilation`, `TestNewHeaderHidesOneInAnIdirafterDirectory` and `TestCopyOfAnIncludeDirectoryCausesNoWork` in `test/ninjaparity`. `TestNewHeaderHidesAnotherOnAComputedIncludePath` is expected to fail.

**Cost** A scan lists a replaced directory until the edges that have searched it run again. Not measured.
