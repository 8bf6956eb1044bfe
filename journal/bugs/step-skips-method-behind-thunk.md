# step-skips-method-behind-thunk: Step Into runs over a method behind a thunk
Ids: step-skips-method-behind-thunk. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** Step Into does not enter a virtual method that is called through its second base class.

**Cause.** The thunk counted as a function without lines.

**Fix.** It counts as a trampoline, like an entry of the PLT. So does the thunk for a covariant result, which has lines and calls its method.

**Test.** `TestStepEntersAMethodThroughItsThunk` (internal/exec/breakpoints).
