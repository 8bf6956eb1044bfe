# suites-1: an error or a kill during an installation lost files

Ids: suites-1, suites-13, suites-14, files-4. Tier 1. Status: fixed

**Found by** an independent model that tested the test runner.

**Symptom** A test copied a file and removed the source. After a refused rename, or a killed client, the file existed nowhere. A directory with mode 555 stayed empty, and the test ran again on half of its changes.

**Cause** `InstallChanges` did all removals first, created directories with their final modes, and undid nothing. The next client deleted the downloads.

**Fix** An installation is planned first, and then applied as a transaction: creations, replacements, removals, declared outputs, and the modes of directories. Each displaced file is linked into `.allstop/preserved` until the end, which no client cleans. An error undoes the steps, and a failed undo ends the build. A file that the command may have renamed is synced first. A node also dropped `chmod u-w` of an existing directory, so that a later write passed; it now reports that mode, and leaves a test that examines such a directory to the client.

**Test** `TestWriteProtectedDirectoriesLoseNoFile`, `TestWriteProtectionOfADirectoryArrives` and `TestKilledClientLosesNoMovedFile` in `test/suites`. `TestFailedInstallationChangesNothing` and `TestInterruptedInstallationLosesNoContent` in `outputdownload` cover each step.

**Cost** A hard link for each replaced or removed file, or a copy on another file system, and an `fsync` for each moved one. Outputs of compilers and linkers need neither. Not measured.

**Wrong guesses and failed attempts** Recovery by the next client was rejected: days later, an undo could remove a copy whose source the user had deleted meanwhile. After a kill, a file that the command has exchanged with another may therefore be only in `.allstop/preserved`. No power loss was simulated.
