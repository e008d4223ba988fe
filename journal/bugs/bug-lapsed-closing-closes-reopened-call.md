# A closing that a restore lost closes a reopened call

- **Found by** a model tester, with `lapsed_closing_closes_reopened_call`, on separate processes.
- **Steps:** Close a call, and take a backup. Reopen it and close it again, and let its site hear both. Cut the link, undo the closing, restore the hub, and heal the link.
- **It shows** so: The call is closed, without `conflict`. Without the second closing it is open, as it was at the hubs at d2f32024.
- **Cause:** In `scene/mark.go`, a lapsed closing overrules a lapsed reopening, so the closing in the backup stands.
- **Test:** `calls.TestALapsedClosingClosesNoReopenedCall`, marked as open.
- **Fix:** A closing that has lapsed overrules no objection. The test is no longer marked.
