# A revision lacked its top event if that was merged later

**Found by.** A model tester of clients' records.

**How it showed.** A cut-off cloudlet's fire was counted live under a merge's survivor. The revision of its own, earlier epoch was complete and had no
fire.

**Cause.** The past step learnt with the live trail, by which founding the fire looked like taking the survivor's reports.

**Fix.** A past epoch learns only with the reports of the trail that its own catalog puts in the same event.

**Test.** `rulings.TestARevisionShowsAnEventThatWasMergedLater`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
