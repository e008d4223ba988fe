# An imported "here" was the cloudlet that took the row, and moved reports came back as news

- **Found by** model testers of the clients and the operator's tools.
- **It showed** so: Twelve texts made four fires at four shelters. A retired cloudlet's export made a long-gone fire rank 1, and moved another 11 km.
- **Cause:** Nothing told a cloudlet that the sender was elsewhere, or that a report had had its time.
- **Fix:** Reports have `relayed`. An export gives `here_at` and `lapsed`, which another cloudlet's import follows.
- **Tests:** `importer.TestAnImportedHereIsNotTheCloudletThatTakesIt`, `importer.TestMovedReportsKeepTheirPlaceAndOldOnesAreNoNews`.
- **Cost:** Two bytes in a relayed report's record. An export reads each report's words. A moved call that is still in the window gets a second row.
