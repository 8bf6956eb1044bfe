# programs-8: `allstop run` panicked on a manifest, a directory or a very long expression

Ids: programs-8, programs-18. Tier 2. Status: fixed

**Found by** an independent model that tested build programs.

**Symptom** `allstop run .` dereferenced nil. A sum of 2,000,000 terms overflowed the stack.

**Cause** `prepareBuild` returns no build for a manifest or a directory. The parser bounds nesting, but builds chains in a loop, and later passes recurse over them.

**Fix** A usage error, and the limit `SyntaxDepth`, which `ParseModule` checks on clients and nodes alike.

**Test** `TestUsageErrorsExitWithTwo` in `internal/cli`, `TestLongOperatorChainIsRefusedBeforeItOverflowsTheStack` in `internal/language/interpreter`.

**Cost** A chain of more than 100,000 operators, of which up to about 300,000 used to work, is refused.
