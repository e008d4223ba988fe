# A victim's own call was filed among the onlookers

**Found by.** A model tester of the clients.

**How it showed.** "I am trapped in the basement, call 504 555 0101", from a pin on the building, was only in the history of the crowd's row.

**Cause.** Only the tick, the contact box and a street address kept a call out of a crowd.

**Fix.** So do a flat, a phone number in the text, and a sender who speaks of themselves.

**Test.** `alarm.TestACrowdDoesNotSwallowTheHouseNextDoor`. Another test had "I am trapped inside" in the crowd's row, and has an onlooker's words
there.

**Cost.** More rows where many are trapped in one building.

**Tried and failed.** Nothing.
