# "45, Norte" and "45, Sur" were one house

- **Found by** a model tester of the rulings.
- **It showed** so: Reports from "Calle Hidalgo 45, Norte" and "Calle Hidalgo 45, Sur" made one event.
- **Cause:** `readSide` stopped at a comma.
- **Fix:** It takes a Spanish direction that stands alone after one.
- **Test:** `feature.TestACompassAfterACommaTellsHousesApart`.
- **Cost:** A district called "Norte" is taken for the street's side.
