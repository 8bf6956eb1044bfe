# J17: a new output replaces a file that another process has just created

Ids: J17. Tier 1. Status: fixed

**Found by** a reading of the journal.

**Symptom** Suspected from reading. A test of the installation's step reproduced it: both the client and a concurrent creation succeeded.

**Cause** The client checked that the path was absent, and then renamed the output onto it. Replacements and restorations already kept the displaced inode, and checked it afterwards.

**Fix** The rename has `RENAME_NOREPLACE`. On NFS, which lacks it, the check still precedes the rename.

**Test** `TestNewOutputReplacesNoFileThatIsCreatedConcurrently`.

**Cost** One `lstat` less for each new output.
