# K34: a key file that its group can read was accepted
Ids: K34. Tier 3. Status: fixed

**Found by** a model that reviewed the security model in an earlier round.

**Symptom.** A daemon started with credentials of mode 0640.

**Cause.** Group bits were allowed because they also show the mask of an access control list, such as systemd gives a service's credentials.

**Fix.** Group bits pass only if the file has such a list and it gives no group any access.

**Test.** `TestKeyThatAGroupCanReadIsRefused` (net/identity).

**Cost.** Such files need `chmod 600` before the upgrade.
