# function-breakpoint-operator-prefix: a template in a namespace called operators never hits
Ids: function-breakpoint-operator-prefix. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** `break scale_tensor` never hits in `operators::scale_tensor<int>`.

**Cause.** Any word that begins with `operator` ended the removal of template arguments.

**Fix.** Only that keyword does.

**Test.** `TestBreakpointHitsOnceInEachPass` (internal/exec/breakpoints).
