# debugger-9: a native frame showed the text of another file

Ids: debugger-9. Tier 1. Status: fixed

**Found by** an independent model that tested the debugger's clients.

**Symptom** A program compiled from `inputs = {"main.c": get_source("tests/hang/main.c")}` showed the lines of the workspace's `main.c`.

**Cause** The client looked the name from the debug information up in the workspace. GCC records no checksum of a source.

**Fix** The node follows the lineage records of the program (`LineageService`) to the commands that had an input of that name, and reads that artifact. That also gives generated and patched sources. Two contents, a directory or a missing record give no text. Dumps and cuts of earlier versions lack `has_traced_sources`, and open as before.

**Test** `TestNativeFrameShowsTheCompiledSourceOrNone` in `test/native`.

**Cost** One request for each ancestor of the program, cached for the build, within the 2 s for sources. A synced artifact has no lineage record, so its frames have no text. Neither have those of a program that was submitted in the workspace, unless its sources are inputs too.

**Second fix** An output records whether its command has changed an input file, and the inputs of such a command give no text. That costs one `lstat` for each input.
In Ninja builds and tests, a file that is newer than the program gives no text, even if it was only touched. Nor does a name that a prefix map makes ambiguous; that case has no test.
`TestSourceThatItsCompilerCommandHasPatched` and `TestSourceThatWasEditedAfterItsCompilationIsNotShown` show the others.

**Third fix** The client compares a source with the start of each Ninja edge from which the program was built (`build/sourcecheck`), by the manifest, the logs and its own state. For any other program it compares it with the object files in the project that name it. A node asks for each source, and shows no text without an answer. In a Starlark command that builds its own program, a source that is newer than that program has no text, nor has one that an input object had with other content.
`TestSourceThatWasEditedDuringANinjaBuildIsNotShown`, `TestSourceThatWasEditedBetweenCompilationAndLinkIsNotShown` and `TestSourceOfAProgramThatTheFailedCommandHasBuilt` show these.
It costs a request for each source, a parse of the manifest, and for a program that Ninja has not built one walk of the project. Wire format: `FileQuery.source_candidate`.

**Fourth fix** Without a Ninja edge or an object file, each row of the program's line table must be the start of a token in the text (`sourcecheck/line_table.go`). In two projects built with GCC and Clang at `-O0` and `-O2`, it refused 110 of 123 files after a line was inserted at their start; files with another extension than those of C and C++, such as `.tcc`, are not checked. `TestSourceWhoseCodeHasMovedIsNotShownWithoutAnObjectFile` shows it.
It loads the debug information of a program of up to 64 MiB once for each source. It also refused 6 of those 123 unchanged, all headers of libstdc++ under Clang 14. Accepting a text whose MD5 is in the line table did not change that, and was removed.

**What is left** GCC records neither a digest nor a time of a source. Once the object file is gone, "edit a comment, compile, link" and "compile, edit the comment, link" leave the same files, so only showing no text for any such program would be safe. An object file also does not show an edit during its own compilation. `TestEditedSourceWithoutAnyRecordOfItsCompilationIsNotShown` shows it, as an expected failure.

**Closed** A text is shown only if an edge from which Ninja built the program has it as an input, and none of those began before its last change. The checks of object files and line tables are deleted, so a program that Ninja has not compiled has files and lines, but no text. `TestEditedSourceWithoutAnyRecordOfItsCompilationIsNotShown` passes.
