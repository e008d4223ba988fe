# Households shared a row, and were closed together

- **Found by** model testers of the calls, a commander's shift, the form and the clients.
- **It showed** so: A landmark, a default pin, 25 m, "Apartment building", or one address in two towns gave one row, with one household's text and another's phone.
- **Cause:** The hub joined strangers by name, pin and address.
- **Fix:** Strangers share a row only as a crowd: on one building, with nothing of their own. A known default pin counts as none. Entries of format 4 are still sorted by its rules, in `format4.go`, since their decisions name its rows and versions.
- **Tests:** `alarm.TestWhichRowAMessageReaches`, `TestADefaultPinIsNoPlace`, `calls.TestTheRowsAndDecisionsOfFormat4Stand`.
- **Cost:** With the other fixes of calls, `BenchmarkDaily`'s sixth epoch has 16,910 new rows for 8,447, and 2.81 MB of payload for 2.21 MB. A neighbour's call about a household is a second row.
- **Tried or rejected:** Sorting old entries by the new rules was rejected: a stored close would have been judged against other versions, and every "thanks" would have reopened a closed row. With no join of strangers at all, a crowd that came before its event made a row each, so word-for-word repeats at a named building still join.
