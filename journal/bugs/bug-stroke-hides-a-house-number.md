# "12-4" and "12/B" were no house numbers

- **Found by** a model's review of the fix for like addresses.
- **It showed** so: "45-12 Queens Blvd" was only a street, and "12/B Elm Street" a corner. No scene was listed as near theirs, and no street file placed them.
- **Cause:** A number with a mark inside was taken for a date or a phone number, and a stroke for an "and".
- **Fix:** A short one is a house's before a street with its sort, if "at" leads up to it or the address is a whole clause. A letter after a stroke is part of the number, unless it is the street's whole name.
- **Tests:** `alarm.TestAHouseNumberWithAStrokeIsNearItsNeighbour` and `streets.TestANumberWithAStrokeIsDrawnOnNoOtherHouse`.
- **Cost:** "At 3-4 Main St is flooded", meant as a time, is read as a house.
