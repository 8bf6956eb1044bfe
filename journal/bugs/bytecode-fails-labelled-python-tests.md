# bytecode-fails-labelled-python-tests: `__pycache__` fails concurrent tests under `--label`

Ids: bytecode-fails-labelled-python-tests. Tier 1. Status: fixed

**Found by** a tester, during the fixes to e8326789.

**Symptom** Python tests that used a loopback socket failed with "differs on this machine".

**Cause** Since [test-gets-extra-variable](test-gets-extra-variable.md), the first test to end installed `__pycache__`. That outdated the listing of each concurrent run, and a run that has used its node's network is not repeated.

**Fix** Under `--label`, tests get `PYTHONDONTWRITEBYTECODE=1` again, and the manual says so. Any other new entry in a listed directory still fails such a run, with that reason, as in e8326789.

**Test** `TestLabelledTestWritesNoBytecode`.

**Cost** None.
