# clients-48: `allstop gdb` opened another test if the name was a number

Ids: clients-48. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom.** With tests named 1 to 4, `allstop gdb b-1 3` showed the process of test 2.

**Cause.** `FindThread` took any number for an id.

**Fix.** A number that is the name of a thread with another id is refused. `@ID` selects by id, since otherwise no such thread could be selected.

**Test.** `TestNumberThatNamesAnotherThreadIsRefused` (internal/debug/debugger).

**Cost.** A script that passes ids for a build with numeric thread names must write `@ID`.
