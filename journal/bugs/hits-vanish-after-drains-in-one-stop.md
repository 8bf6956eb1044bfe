# hits-vanish-after-drains-in-one-stop: threads lost their hits after several drains in one stop

Ids: hits-vanish-after-drains-in-one-stop. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** "8 threads hit" became "6 threads hit".

**Cause.** One function removed a shown hit if a report repeated it, and another added the repetition, under different conditions. A withdrawn repetition met only the first.

**Fix.** `mergeHits` replaces a hit only with a repetition that the revision shows. Handovers, refreshes and recoveries all use it.

**Test.** `TestHitSurvivesHandoversToNodesThatHaveWithdrawnIt`, and `FaultsChangeNoStop` in `TestSimulation`.

**Cost.** None.
