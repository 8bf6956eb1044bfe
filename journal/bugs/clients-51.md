# clients-51: a test that failed for lack of permission passed under `rerun.sh`

Ids: clients-51. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** The test of a user other than root wrote to a read-only file. It failed under `ctest` and on a node, but its export exited with code 0.

**Cause** The script needs `unshare --map-root-user` for its mounts, and ran the command with that uid 0 and its capabilities.

**Fix** After the mounts, a second user namespace maps the user's own uid and gid.

**Test** `TestExportedTestRunsWithThePermissionsOfItsUser` in `test/suites`.

**Cost** The script needs an `unshare` with `--map-user`.
