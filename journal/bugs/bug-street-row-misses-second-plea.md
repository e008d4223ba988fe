# A row with only a street missed its sender's second plea

**Found by** a model tester, with `street_row_misses_second_plea`.

**Steps.** Text "We are trapped on Elm Street" and "My father is not breathing" from one number.

**How it showed.** No row had both, and the one with the street had 37 points in place of 124. The same happens if the address is texted before both pleas, or if "Next to 14 Elm Street" follows them. It does not show before the change to kin rows (bug-graver-plea-lacks-its-address.md).

**Cause,** from reading the code. `saysWhere` wants a house, a good pin or a name, and a street is none of these. A neighbour's address sets the rows apart.

**Fixed,** as [this entry](bug-graver-plea-lacks-its-address.md) tells. `alarm.TestARowWithOnlyAStreetShowsTheSecondPlea` shows it.
