# A bundle's decisions were dropped after a new key

A model tester found it, with the script `pleas/bundle_decisions_dropped_after_new_key`. The site got a new machine while its bundle was on the way.

**Cause.** Only the present key was tried.

**Fix.** Any key that the cloudlet has had since its last revocation opens its decisions.

**Test.** `ledger.TestACloudletsKeysGoBackToItsLastRevocation`.

**Cost.** A stolen machine must be revoked, and not only replaced.
