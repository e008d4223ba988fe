# A city's name fuses two floods 4 km apart

- **Found by** a model tester, with `city_fuses_two_floods`. It was a cost of [another fix](bug-two-landmarks-part-a-flood.md).
- **Steps:** Send 150 pinned reports of "Flooding in Houston" from each of two quarters 4 km apart, with hardly any from between. Four in ten name their quarter's school or church.
- **It showed** so: One row has all 300. Without the city's name, or before that fix, there are two rows.
- **Cause:** `liesInOnePlace` overruled a valley of any depth and width, if the two sides' own names were buildings.
- **Fix:** That rule is removed, since no narrower one got both cases right.
- **Test:** `events.TestACitysNameFusesNoFloodsThatLieFarApart`.
- **Cost:** `two-landmarks-part-a-flood` is open again.
