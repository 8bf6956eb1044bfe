# operator-47: a stop between two iterations hid a comprehension's variable

Ids: operator-47. Tier 3. Status: fixed

**Found by** an independent model that tested the operator's tools, by comparing failure cuts across an upgrade.

**Symptom** In 28 of 75 stops inside `[... for index in range(N) if ...]`, `index` was missing, or had the value of a local of that name.

**Cause** The fix of [debugger-10](debugger-10.md) excluded the whole first clause from the scope. The instructions between two iterations have the position of that clause's `for`. No release has this bug.

**Fix** The scope excludes only `in ITERABLE`. The interpreter reports an operand that is not iterable at `for` too, where that failure would show a stale variable.
The hook that begins a comprehension therefore reports it first, at `in`.

**Test** `TestComprehensionVariableIsVisibleBetweenIterations` in `internal/language/interpreter`. `TestComprehensionVariableIsHiddenIfFirstOperandIsNotIterable` covers the hook.

**Cost** That error has the position of `in` instead of `for`.
