# threads-23: a thread that is stopped in a long operation cannot be inspected

Ids: threads-23. Tier 3. Status: open

**Found by** an independent model that tested the fixes of recovery and of the interpreter.

**Symptom.** In a stop inside `set([1]).difference(keys)` with 5 million keys of 100 kB, `evaluate` fails after 15 s.

**Cause.** A query waits for the thread's long operation. `prepareKeys` assumed that each set method adds all keys of its argument, and the fix of [K24](K24.md) extended that to arguments of over 4,194,304 elements.

**Failed attempt.** `difference`, `intersection`, `issubset` and `issuperset` of a small set polled on the thread's goroutine. That changed stored step counts ([threads-24](threads-24.md)),
and was reverted with its test `TestSetMethodThatCannotRehashIsNoLongOperation`.

**Left.** A query waits for any long operation, such as `set(keys)`. Answering during one was rejected on paper: it mutates its receiver and the iteration counts of its arguments,
which the query uses too. `TestQueryIsAnsweredDuringALongOperation` (internal/language/interpreter) is expected to fail.
