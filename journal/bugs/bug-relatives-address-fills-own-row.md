# A relative's address filled the caller's own row

- **Found by** a model tester, with `addresses.py`, on real processes.
- **It showed** so: Send "We are trapped on the roof, please help", and then "We are on the roof my mom lives at 196 Magnolia Street" or "Mom was taken to 220 Magnolia Street". The first row got that address.
- **Cause:** `leadsFromOther` took "we are on" for a visit to the relative, and knew a relative only after "my".
- **Fix:** The last third person before the place decides. The sender is their guest only if no verb follows that person, as in "we are at my mom's house at". A word such as "mom" or "grandpa" needs no "my".
- **Measured** on 36 sentences that a model wrote before the fix, and had in mind while making it. Of 20 about a relative's place, 12 filled the caller's row, and now none does. Of 16 about the caller's own, 3 get a row of their own, as before.
- **Test:** `alarm.TestAnothersAddressOrADestinationFillsNoSoleRow`.
