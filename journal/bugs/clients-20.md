# clients-20: rerun.sh of an exported test sees the test's own outputs, and inputs with other modes and times

Ids: clients-20. Tier 2. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom.** An exported test's `rerun.sh` sees the test's own outputs, and inputs with other modes and times.

**Cause.** `rerun.sh` overlays the real directory, where the failed test's writes have been installed. The export travelled in the archive format of artifacts, which has neither permissions nor times, and `cp -RP` dropped them again.

**Fix.** The script creates a whiteout for each path that the command has found absent or created. The archive of an export and the script's copy keep permissions and times.

**Test.** `TestExportRepeatsTheFilesThatATestHasSeen` in `test/native`.

**Cost.** `rerun.sh` lists those paths.
