# Fixes for someone else made extra votes, and receipts claimed too much

- **Found by** a model tester of the form.
- **It showed** so: Back and a fix made a new sender each time. Receipts were green for held reports and for photos of unplaced ones, and "Taken back" did not say that a call stays.
- **Cause:** A form for someone else took its id from its words. Receipts did not look at the hold, and the photo's did not read the report.
- **Fix:** Such a form keeps its id, and asks when its words change. One function judges every receipt.
- **Tests:** `intake.TestAFixForSomeoneElseIsNoSecondVote`, `TestAHeldReportGetsNoGreenReceipt`, `TestAnAddedPhotoClaimsAndChangesNothingElse`.
- **Cost:** A volunteer who goes back for each person taps once more. Telling people apart by their contacts was considered: a fixed phone number looks the same.
