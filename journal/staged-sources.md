# Which source a native breakpoint means

**Problem** Debug information has the name under which a compiler saw a source. A Starlark build chooses that name freely, so a breakpoint in `b/main.c` also stopped in a program from `a/main.c` (native-5).

**Rule** A name only nominates a source. If that source was an input of a command, the breakpoint applies where the program's lineage shows exactly one content under that name, and that is the content of the user's file.
In every other case the breakpoint reports why it does not apply.

| Option | Verdict |
|---|---|
| Fewer aliases, such as only the whole path in the checkout | A guess: any file can be staged there too. It would also refuse the common `{"main.c": get_source("src/main.c")}`. |
| The checksum in the line table | GCC writes none. |
| Reject a hit afterwards | The trap would still cost its time, and the line that stands for one without code could come from the wrong file. |
| Ask the lineage when a module is loaded, and locate again without the rejected files | **Chosen.** The locator's cache keeps the unfiltered answer, since the verdict belongs to one command. |
| Keep the lineage of synced artifacts | A long build's memory would grow without a bound. |

The node inverts the prefix maps that the build spells out to get the input names. It reads the digest of a source in a directory input from the archive.
A command that writes a file of such an input now marks its outputs, as it did for a plain input; that costs two walks of the directory.

A path outside the working directory, and a program from the workspace, were never staged, so their names suffice. Two files with equal content are one source.

The cost is that a line breakpoint no longer applies to a synced program, or to a file that was edited after the build took it. `native:NAME:LINE` remains for those, and claims nothing about the content.

| Row | End | Test |
|---|---|---|
| native-5 | Fixed | `TestBreakpointAppliesToOneOfTwoSourcesThatAreStagedUnderOneName`, `TestFunctionBreakpointNamesALineOfEverySource` |
