# K37: the documents promise less than the requirements, or contradict each other

Ids: K37. Tier 3. Status: open

**Found by** an independent review of d0559017.

**Symptom.** A review of d0559017 counted 24 places where the documents promise less than the requirements, and 26 contradictions. They have not been counted again since.

**Fix.** None. Nobody has attempted one yet.

**Test.** It has no test.
