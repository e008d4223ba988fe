# One device's calls took each other's place, contact and all-clear

- **Found by** model testers of the calls and the form.
- **It showed** so: Calls 51 km apart were one row. An all-clear for one address marked another. Strangers on a tablet corrupted each other's calls.
- **Cause:** A device's call joined its newest row unless two good pins differed, and any later word went to that row and replaced its contact.
- **Fix:** A device's calls join only on a sure sign, with nothing that differs. A later word fills or marks a row only if it is plainly about it, and is otherwise only shown. Rows link to the device's others.
- **Tests:** `alarm.TestWhichRowAMessageReaches`, `alarm.TestNoWordIsLostMixedOrClosedUnseen`.
- **Cost:** A second call that gives no place or contact gets its own row, and the commander follows the link for the address. A stranger at a tablet who gives only an address or a contact still fills a sole row that lacks one: nothing tells that from its caller doing so.
