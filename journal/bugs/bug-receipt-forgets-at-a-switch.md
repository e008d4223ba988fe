# A receipt forgot that its call had left

- **Found by** the outside recorder, and traced by a model tester with `receipt_forgets_at_switch` and `crowd_receipts_die_at_switch`.
- **It showed** just after `--carry`. It lost `seen` and its answers too. In a crowd's row, 36 of 60 callers got 404.
- **Cause:** The cloudlet deleted its replies at a switch. The handover left out the calls that had travelled as a count.
- **Fix:** The cloudlet keeps the replies to all reports that go on, and the handover names the counted ones.
- **Cost:** A cloudlet reads the next operation's reports once as it follows.
- **Test:** `outage.TestAReceiptTakesNothingBackAtASwitch`, and `TestACrowdsReceiptsOutlastASwitch`.
