# action-tests-write-permission: `test -w /usr` fails an action with a platform property

Ids: action-tests-write-permission. Tier 2. Status: open

**Found by** a tester of 69b156c4.

**Symptom** The action fails with "you do not own it or may not write to it", although it writes nothing.

**Cause** On a node a command owns every file, so one that asks for this permission moves to the client. Such an action cannot move.

**Fix** None has been tried. The agent could answer that call itself.

**Test** `TestActionWithAPropertyMayTestItsPermissionToWrite` is an expected failure.
