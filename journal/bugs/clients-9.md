# clients-9: After a local compilation, a header that hides one in the depfile is missed in five more cases

Ids: clients-9. Tier 1. Status: open

**Found by** an independent model that tested the clients.

**Symptom.** After a local compilation, a new header that hides one in the depfile is missed, as under Ninja, if it arrives by a moved directory or a retargeted link, or if the include path comes from `CPATH`, `-idirafter` or a response file other than the edge's `rspfile`.

**Trigger.** The new header arrives in an earlier include directory by (a) `mv` of a directory that holds it, or (b) a retargeted link (`ln -sfn v2 current`). Or the include path comes from (c) `CPATH`, (d) `-idirafter`, or (e) a response file that is not the edge's `rspfile`.

**Cause** (from reading d0559017, not confirmed). (a, b) `ninjabuild/shadowing.go hasSourcesSince` and `findShadowingHeader` need a new ctime on the header itself, and do not record which directory was searched. (c to e) `listIncludeDirectories` reads only `-iquote`, `-I` and `-isystem` from the command.

**Fix.** None. Nobody has attempted one yet.

**Test.** `TestNewHeaderHidesOneInAnIdirafterDirectory`, an expected failure. It covers case (d); all five still reproduce.
