# K2: a stop that refresh completed withheld the late nodes' log lines

Ids: K2. Tier 1. Status: fixed

**Found by** the project's simulation, and reproduced by an independent model that tested stops, messages and logs.

**Symptom.** A stop was complete after `refresh`, but its log lacked lines that had been printed before it.

**Cause.** The coordinator held every line that arrived after the first revision until the resume.

**Fix.** A later revision publishes the held lines that precede the reports which it admits, and the session shows them before the revision.

**Changed checks.** The simulation and the fault checker required one log for a whole epoch, which contradicts a complete log after a refresh. They now allow growth only
from a partial revision to a later one; the fault checker also only for threads that the earlier one did not show as stopped.

**Test.** The simulation now requires all printed lines in every complete revision, not only in a first one.

**Cost.** The log of a partial stop grows at a refresh.
