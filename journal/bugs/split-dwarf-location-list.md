# split-dwarf-location-list: with split DWARF, an optimized parameter is unavailable

Ids: split-dwarf-location-list. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With `-O2 -gsplit-dwarf`, a parameter in its register was "optimized out".

**Cause.** The location lists in a `.dwo` file were not read.

**Fix.** Both their forms are read, that of DWARF 5 and GNU's.

**Test.** `TestHitsAndValuesInOptimizedCodeEqualThoseOfGDB` now includes both.
