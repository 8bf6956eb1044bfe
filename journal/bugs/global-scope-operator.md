# global-scope-operator: the watch `::count` is taken for a console command

Ids: global-scope-operator. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** It failed as an unknown command.

**Cause.** Both begin with a colon.

**Fix.** Two colons begin an expression. Conditions accept them too.

**Test.** `TestEditorReadsLargeValuesAndHiddenGlobals` in test/native.
