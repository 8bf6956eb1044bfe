# programs-10: --output-directory replaces files and then fails

Ids: programs-10. Tier 1. Status: fixed

**Found by** an independent model that tested build programs

**Symptom** A dangling link or a read-only directory fails the command after other files have been replaced. Two outputs that a link makes equal succeed, and one is lost.

**Cause** The checks used an empty trial directory, and the replacements had no undo.

**Fix** Before it replaces anything, the client creates each directory, proves with an empty file that it can rename into it, and compares the outputs' real paths. It keeps a hard link to each previous file, and undoes its steps after any error. A FIFO, socket or device is refused. The first fix caused pool-1 and pool-2.

**Test** `TestFailedInstallationLeavesTheOutputDirectoryUnchanged` and `TestFailedRenameRestoresThePreviousFiles` in `internal/client`.

**Cost** One link for each replaced file, and one probe for each directory. A file that cannot be linked is not restored if a later rename fails in a writable directory; the error names it.
