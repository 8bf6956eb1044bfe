# handover-saturates-slow-link: the handover of a large thread does not finish on a slow shared link

Tier 2. Status: open

**Found by** a tester of 35b14969. 69b156c4 has it too.

**Symptom.** Five nodes with five threads of 3 MB each share one link of 24 Mbit/s. `drain` had not finished after 70 s, in which the link carried 210 MB, and the thread ended only once the limit was removed. Its result was right.
With a limit on each node's own port, the drain took 2 to 3 s, but sent about 330 MB.

**Suspected cause.** Slow direct links make the nodes repeat the image through the controllers, and those copies saturate the link.

**Not attempted.** It has no test yet.
