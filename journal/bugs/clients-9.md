# clients-9: after a local compilation, a header that hides one in the depfile was missed in five more cases

Ids: clients-9. Tier 1. Status: equal to Ninja

**Found by** an independent model that tested the clients.

**Symptom** A new header was missed, as under Ninja, if it arrived by a moved directory or a retargeted link, or if the include path came from `CPATH`, `-idirafter` or a response file other than the edge's `rspfile`.

**Cause** The check needed a new change time on the header itself, and read only `-iquote`, `-I` and `-isystem` from the command.

**Fix** A run records the inode of each searched directory, and all files of a replaced one count as new. `ninjabuild/include_path.go` reads the further flags of GCC and Clang, their variables, shell variables, nested response files and the default directories of the sysroot. The run stores that path if the text of the command gives another.

**Test** `TestNewHeaderHidesAnotherAfterALocalCompilation`, `TestNewHeaderHidesOneInAnIdirafterDirectory` and `TestCopyOfAnIncludeDirectoryCausesNoWork` in `test/ninjaparity`.

**Cost** A scan lists a replaced directory until the edges that have searched it run again. Not measured.

**Second fix** If a compilation has a command substitution, or a program other than a known tool or compiler cache, any directory of the source tree may be on its include path (`ninjabuild/unknown_include_path.go`). Its run records the files there that have the base name of one of its headers.
Another such file makes it run again, unless an edge generates that file, it is a copy of the header, or the directives name another subdirectory. `TestNewHeaderHidesAnotherOnAComputedIncludePath` shows it.
Such a build walks the source tree once for its scan and once for its jobs, and a new file that hides nothing can cause one compilation that Ninja would not run. Not measured.

**What is left** A wrapper may also name a build directory, a hidden one, or one outside the project. Only observing the command would show that, which changes its behaviour ([local crashes](../local-crashes.md)), as would a second run of the wrapper to ask for its flags.
Without that, the choices are a search of the whole machine, or running such edges in every build. `TestNewHeaderOutsideTheProjectHidesAnotherOnAComputedIncludePath` is expected to fail.

**End of clients-9.** Equal to Ninja, by [the rules for rebuilds](../rebuild-rules.md): `TestScriptRunsWhenNinjaRunsIt`.

**End.** Equal to Ninja: see [rebuild-rules](../rebuild-rules.md), which names the present test.
