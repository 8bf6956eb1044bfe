# clients-18: hard links, FIFOs and sticky bits of a test were dropped

Ids: clients-18. Tier 2. Status: partly fixed (existing hard links are separate files on a node, and System V objects do not reach a dependent)

**Found by** an independent model that tested the clients.

**Symptom** A test created one of them on a node, and its dependent failed.

**Cause** The changes of a run cannot describe them.

**Fix** A test that leaves one runs on the client.

**Test** `TestDependentsSeeHardLinksFIFOsAndStickyBits` in `test/suites`. `TestExistingHardLinksAreOneFile` shows the rest, as an expected failure.

**Cost** A second walk of the test's changes.
