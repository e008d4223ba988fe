# Viewers and feeds lose a commander's title

- **Found by** a model tester, with `t-fix3/feeds_lose_commanders_title`. 2a105fa does not show it.
- **It showed** so: A commander renamed a fire "Chlorine leak". A feed's token read "Fire at [name]". Four of five titles were lost, and none named a person. CAP alerts lose them too.
- **Cause:** The fix for `readers/viewer_reads_renamed_name` replaces a whole title unless it can explain each word. `redact.isTitleWord` explains no everyday word with a capital, even the first, and no uncommon word.
- **Fix:** `redact.standsAlone` lets one unexplained word pass between explained ones, if none of them has a capital except to start a sentence. So "Rose White" and "Tom Bridge" stay hidden.
- **Test:** `redact.TestACommandersTitleThatNamesNobodyStays`, `redact.TestAFullNameThatStartsATitleIsHidden`.
- **Cost:** A single name shows if it starts a sentence or is in lower case. A title with a capital on each word is still replaced.
