# parameter-class-hides-global: a free function sees the static members of its parameter's class

Ids: parameter-class-hides-global. Tier 1. Status: fixed

**Found by** the tester of 8f8112b0.

**Symptom.** In `send(const Packet &)`, a constant that GCC omits read `Packet::kLimit`, and a global with a member's name was ambiguous.

**Cause.** My fix for [friends](omitted-declarations.md) took every free function for one, and used that match if there was no other.

**Fix.** Such a member is never read, only refused, and not at all in a function with a global symbol, which cannot be inline.

**Test.** `TestNameWithAMisleadingScopeIsAnError` in internal/exec/breakpoints.
