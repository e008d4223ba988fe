# A carried call's photo was out of reach

- **Found by** a model tester, with `carried_call_photo_unreachable`.
- **Cause:** The hub asked only the cloudlet whose reading it kept, which is the call's own if that ever sent it. A bundle also left out the previews of reports that had left the window, although their calls were open.
- **Fix:** The hub asks each holder in turn, and a holder finds the report by its origin. A bundle sends the previews of everyone who has pleaded.
- **Test:** `outage.TestABundleBringsAnOldCallsPhotoFromAMachineThatHasBeenReplaced`.
- **Cost:** One preview on the carrier's link for each photo of an old caller.
