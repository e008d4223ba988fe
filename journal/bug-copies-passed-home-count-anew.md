# Reports that go back to a replaced disk count for a new window

- **Found by** a model tester, with `copies_passed_home_count_anew`.
- **Steps:** Use a window of 14 epochs. Save nine reports at p0, and import its export at p1 two epochs later. After epoch 5, empty p0's folder, start it, and run `crest accept-loss p0`.
- **It showed** so: Complete rankings of epochs 14 to 18 still had the fire with nine reporters. If p0 keeps its disk, the fire fades after epoch 13.
- **Cause,** from reading the code: The hub passes the copies home, where they age from their new save. Only a carrier follows `LapsesAt` once a copy is saved.
- **Fix:** None, and none was tried. The bug is open.
- **Test:** `carrier.TestACountedReportThatComesBackToANewDiskKeepsItsAge`, marked `copies-passed-home-count-anew`. It checks the saved report's age, and no ranking, so a fix in the count or at the hub needs another check.
