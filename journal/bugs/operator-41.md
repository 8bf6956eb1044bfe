# operator-41: a node above the limit of its record reported only EOF
Ids: operator-41. Tier 3. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** A node with a label of 16,400 bytes never joined, and only the controllers logged why.

**Cause.** Only the controllers checked the size.

**Fix.** The node makes the same check at its start, and exits with the size and the limit.

**Test.** `TestNodeReportsAnOversizedRecord` (test/operations).

**Cost.** None.
