# One damaged report stopped every bundle

- **Found by** reading the code, and shown with a flipped bit at a cloudlet whose mirror was down.
- **It showed** so: `crest bundle take` wrote nothing, whether the cloudlet ran or not, and `crest export` ended at that report.
- **Fix:** Both go on past damage, write all the rest, say so, and exit with 1.
- **Test:** `transfer.TestADamagedReportKeepsNoLaterPleaFromABundle`.
