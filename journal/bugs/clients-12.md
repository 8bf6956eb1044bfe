# clients-12: a directory lost mode bits on the way back from a node

Ids: clients-12. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** `install -d -m 777` under umask 027 gave 750, and `chmod 555` of an existing directory was dropped.

**Cause** The client created directories under its umask. The node compared both modes after adding the owner's bits.

**Fix** The transactional installation sets the mode of each directory. The node reports any change of the mode, and a directory that lacks one of its owner's bits counts as write-protected.

**Test** `TestTimesAndModesOfDirectoriesAndLinksAreRight` in `test/userfiles`, and `TestNewDirectoryKeepsItsModeDespiteTheUmask` in `test/ninjapool`.

**Cost** None.
