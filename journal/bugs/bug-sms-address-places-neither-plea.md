# A text after a plea for a relative misses the caller's own row

- **Found by** a model tester, with `sms_address_places_neither_plea`.
- **Steps:** From one number, text "Help we are trapped", "My father is not breathing" and "12 Elm Street". In the variant `later`, text "We are trapped at 12 Elm Street", give that row to Boat 3, and text "My father is not breathing" and "The gate code is 4412".
- **It showed** so: There are three rows. The two calls, with urgency 124 and 100, have no place, though their histories show the text. The row with the place has urgency 0. In `later`, Boat 3's row lacks the gate code, which is only in the row without an address or an owner.
- **Control,** which passes: The second text is "We are drowning now".
- **At 2a105fa:** Right, in both variants.
- **Cause,** from the code: `textsForAnother` makes two households of one number. `rowOfWord` then finds two sure rows, picks the newest and fills neither. `showToSamePhone` shows only a call that begins a row, and no later word.
- **Fix:** [The rule of kin](bug-graver-plea-lacks-its-address.md).
- **Test:** `alarm.TestTheRowWithTheAddressHasAllThatMayBeAboutIt`.
