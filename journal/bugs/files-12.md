# files-12: A new generated file in a listed source directory does not run the edge

Ids: files-12. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds and test suites.

**Symptom.** A remote edge lists `../pages`. The manifest gains an edge that writes `../pages/second`. The index lacks that file in every later build.

**Cause.** A regression of clients-8. `ninjabuild/listings.go hashListing` left out declared outputs in every directory.

**Fix.** It leaves out outputs only in the build directory. Depfiles and response files are left out everywhere.

**Test.** `TestNewOutputInAListedSourceDirectoryRunsTheEdge` in `test/ninjaparity`.

**Cost.** One further build if such an output first appears after the listing, as before the fix of clients-8.
