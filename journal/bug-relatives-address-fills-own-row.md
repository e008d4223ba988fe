# A relative's address fills the caller's own row

- **Found by** a model tester, with `addresses.py`, on real processes.
- **It shows** so: Send "We are trapped on the roof, please help", and then "We are on the roof my mom lives at 196 Magnolia Street" or "Mom was taken to 220 Magnolia Street". The first row gets that address, as at 537fd44b. With a full stop after "roof", or with "My mom", it does not.
- **Cause:** Since "Fill a row with the address that its sender asks help to, and hear 'send help' from the scene", `leadsFromOther` takes "we are on" for a visit to the relative, and `leadsToDestination` knows only the sender's journeys.
- **Fix:** None.
- **Test:** `alarm.TestARelativesAddressDoesNotFillTheCallersRow`, marked `relatives-address-fills-own-row`.
