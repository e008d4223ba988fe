# A second plea by SMS that names a relative gets a row without the first one's address or owner, and does not reopen the first

- **Found by** a model tester, with `sms_second_plea_loses_address`.
- **Steps:** Text "We are trapped at 12 Elm Street", and assign or close the row. Text "My father is not breathing now" from the same number.
- **It showed** so: The new row had no address or owner. The first kept its urgency of 37, and stayed closed if it was. 2a105fa has one open row with 124 points.
- **Cause,** from the code: `textsForAnother` no longer takes the number for a sign of one household. That parts two households on one phone, and extends `graver-plea-lacks-its-address` to SMS.
- **Fix:** The plea still heads its own row, and `showToSamePhone` also shows it in each row of that number which it may be about. That row reopens and gains its urgency. One row for both was rejected: nothing that is read tells a father in the room from a brother across town.
- **Test:** `calls.TestASecondTextedPleaKeepsItsAddress`, and `TestClosingTheAddressedRowLeavesARelativesPleaOpen`.
- **Cost:** A row too many if it is one household, and too much urgency for the first if they are two. The script looks only at the first row that has the words, so it can still object to the one without an address.
- **Since then,** [the rule of kin](bug-graver-plea-lacks-its-address.md) has replaced this one, and the second row shows the text with the address.

## What cannot be told apart

`relatives-row-lacks-place`: One sender's father is in the room, and another's across town. Both send these two texts, and a text has no position. Any rule that gives the first father's row the address sends the second's crew to the wrong house, and lets it close his row there. So the row stays unplaced, and the row with the address shows the plea, with its urgency.
