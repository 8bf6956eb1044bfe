# bazel-tmp-lacks-sticky-bit: `/tmp` lacks its sticky bit on a node

Ids: bazel-tmp-lacks-sticky-bit. Tier 2. Status: fixed

**Found by** a tester, during the fixes to e8326789.

**Symptom** Perl's `File::Temp` refused `/tmp` in a genrule.

**Cause** A fact has only nine permission bits, and only tests have their statuses translated.

**Fix** `/tmp` and `/var/tmp` get the bit if everybody may write to them. Other directories still lack it.

**Test** `TestActionBehavesAsUnderBazel`.

**Cost** None.
