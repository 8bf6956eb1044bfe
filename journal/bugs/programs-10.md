# programs-10: --output-directory replaces files and then fails

Ids: programs-10. Tier 1. Status: fixed

**Found by** an independent model that tested build programs

**Symptom** A dangling link or a read-only directory fails the command after other files have been replaced. Two outputs that a link makes equal succeed, and one is lost.

**Cause** The checks used an empty trial directory, and the replacements had no undo.

**Fix** The client first moves each file into its real directory, under a temporary name that equal destinations share. It then replaces the files and keeps the previous ones, verifies every path, and undoes all steps after any error. A FIFO, socket or device is refused.

**Test** `TestFailedInstallationLeavesTheOutputDirectoryUnchanged` in `internal/client`.

**Cost** Two more renames for each file. A replaced path is absent between two renames; a client that is killed then leaves the previous file beside it as `.allstop-*-replaced`.
