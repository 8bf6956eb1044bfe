# crash-stack-from-replaced-program: the stack of a crash has the names of another program

Ids: crash-stack-from-replaced-program. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A command built and ran two programs under one name. The crash of the first was shown in the source of the second.

**Cause.** The path of a mapping was opened after the command had ended.

**Fix.** A file is used only if its ELF header, program headers and notes, which include the build id, equal those in the process's memory. Otherwise its frames have no names, and the stack says why. `allstop gdb` still opens the present file, with only GDB's own warning.

**Test.** `TestReplacedProgramGivesNoNames` in internal/exec/backtrace.
