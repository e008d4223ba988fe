# A second plea by SMS that names a relative gets a row without the first one's address or owner, and does not reopen the first

- **Found by** a model tester, with `sms_second_plea_loses_address`. It is open, and no fix was tried.
- **Steps:** Text "We are trapped at 12 Elm Street", and assign or close the row. Text "My father is not breathing now" from the same number.
- **It showed** so: The new row had no address or owner. The first kept its urgency of 37, and stayed closed if it was. 2a105fa has one open row with 124 points.
- **Cause,** from the code: `textsForAnother` no longer takes the number for a sign of one household. That parts two households on one phone, and extends `graver-plea-lacks-its-address` to SMS.
- **Test:** `calls.TestASecondTextedPleaKeepsItsAddress`, marked `sms-second-plea-loses-address`.
