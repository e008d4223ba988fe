# Viewers and feeds lose a commander's title

- **Found by** a model tester, with `t-fix3/feeds_lose_commanders_title`. 2a105fa does not show it.
- **It showed** so: A commander renamed a fire "Chlorine leak". A feed's token read "Fire at [name]". Four of five titles were lost, and none named a person. CAP alerts lose them too.
- **Cause:** The fix for `readers/viewer_reads_renamed_name` replaces a whole title unless it can explain each word. `redact.isTitleWord` explains no everyday word with a capital, even the first, and no uncommon word.
- **Fix:** None yet, and none tried. Letting an everyday first word pass would keep some titles, but may show a first name such as "Rose".
- **Test:** `redact.TestACommandersTitleThatNamesNobodyStays`, marked `feeds-lose-commanders-title`.
