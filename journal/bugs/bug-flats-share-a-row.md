# Two flats of one house shared a call's row

**Found by.** A model tester of the clients.

**How it showed.** One phone called for flats 3B and 7A. They had one row, and the rescue of one cleared both. Two strangers at a tablet who each gave
"no phone" as their contact shared a row too.

**Cause.** A call had no flat, and any equal contact was a sure sign of one household.

**Fix.** A call carries its flat, room or lot, and another is another place. Only a contact with a digit or an @ joins calls.

**Test.** `alarm.TestWhatTellsOneDevicesHouseholdsApart`.

**Cost.** A byte or a few in each call. An all-clear for one of a device's two flats is shown on its row, but marks neither.

**Tried and failed.** Nothing.
