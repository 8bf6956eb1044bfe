# make-preprocessor-loses-stdin: a preprocessor gets an empty standard input
Ids: make-preprocessor-loses-stdin. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** `cpp -o out < in` writes an empty file with exit code 0, and the cache keeps it.

**Cause.** Only the arguments were searched for a use of the standard input, and a node gave the command an empty one.

**Fix.** On a node the call gets one line as its input. If that is gone afterwards, the run fails, and the call runs on the client. See [Tokens, input and endings](../make-parity.md).

**Test.** `TestGeneratedRecipesEqualThoseOfMake` (test/makepool).

**Cost.** The script on the node has changed, so Make's earlier cache entries are not used, and none are shared with Ninja. Its shell forks once more.
