# A carried plea was placed in the wrong town

A model tester found it, with the script `pleas/bundle_puts_plea_in_wrong_town`. It was shown 55 km away.

**Cause.** Its address was looked up around the carrier.

**Fix.** It is looked up around the cloudlet of its origin.

**Test.** `hub.TestACarriedCallIsLookedUpAroundItsOwnCloudlet`.

**Cost.** Nothing measurable.
