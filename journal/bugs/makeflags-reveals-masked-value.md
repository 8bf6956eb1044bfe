# makeflags-reveals-masked-value: `MAKEFLAGS` reveals a masked value
Ids: makeflags-reveals-masked-value. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** After `make check API_TOKEN=...`, a node had the token.

**Cause.** A usual variable was sent whatever it contained.

**Fix.** One that contains a masked value, or assigns a masked variable, is masked too. If a runtime reads it, as `PYTEST_ADDOPTS`, all tests run on the client.

**Test.** `TestMaskedValueIsSentInsideNoOther` (internal/build/remotesuite).
