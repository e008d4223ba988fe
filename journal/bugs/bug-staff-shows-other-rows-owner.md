# The staff's page showed another row's owner

- **Found by** a model tester, with `staff_shows_other_rows_owner.py`.
- **It showed** so: A daughter gave her mother's address, and then wrote with a pin 8 km away. The hubs had two rows and the site one, so the daughter's boat showed as the mother's.
- **Cause:** Only a street file could set the pin apart from the address, and a site has none. Without one, the pin also became the mother's position.
- **Fix:** A sender's pin joins no row of a third person that has an address and no position.
- **Test:** `alarm.TestASendersPinPlacesNoRelativeWhoHasAnAddress`.
- **Cost:** A row too many if she is in her mother's house.
- **What is left,** as `own-pin-joins-far-address`: Without a street file, a node cannot tell whether a pin is at its sender's own address, and joins them. Both messages are then the same person's.
