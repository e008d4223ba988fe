# A ranking showed the photo of a report that it did not count

- **Found by** a model tester of the core. Another model had noted the cases of a merge and a closing as leads.
- **Showed as:** a sender denied her report and later took the denial back. The rankings in between showed her photo.
- **Cause:** the ledger kept one number for a report, the highest cut at which it counted, and took it to cover all earlier cuts and any rulings.
- **Fix:** it keeps each word of the cloudlet with its cut, and a hash of the event's merges and closed reports. A word holds from its cut on, under those rulings. Without one, an item shows only if it is no forward, its event has no closed reports in the window, and nothing puts it in doubt. Otherwise its cloudlet is asked.
- **Tests:** `gallery.TestALaterConfirmationShowsNoPhotoInARankingThatHadEndedItsReport`, `TestAMergeOrAClosingHoldsBackWhatItMayUncountUntilItsCloudletAnswers`.
- **Cost:** 24 bytes of memory for each confirmation, up to 512 for a report. An event that has come back after a closing waits a round trip for its photos after each ranking, while closed reports may be in the window. A past ranking that is no longer searched gains no photo of a report that it has in doubt.
- **Growth:** An event could also grow over a sender's all-clear while that cloudlet's cut stood still. Where a cloudlet names reports in doubt, the hash now covers the event's ground and names, so those reports are confirmed again. `ledger.TestAnEventsGrowthVoidsItsCloudletsWordOnlyIfASenderHasSpokenAgainstAReport` shows it.
