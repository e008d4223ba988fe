# Small faults of the board and the form

- **Found by** model testers of the board, the form and the clients.
- **It showed** so: Fetched reports kept a muted sender. A coarse position found nothing. A waiting undo was unmarked. A feed's token gave "Cannot reach the hub". A new report lost its photos unsaid, an old receipt could not remove them, and taking back needed two taps.
- **Cause:** Each page trusted what it had been drawn with, and only a 401 counted as a refused token.
- **Fix:** Each is read anew or said.
- **Tests:** `board.TestFetchedReportsGoWhenASenderIsMuted`, `TestTheBriefingMarksAnUndoThatHasYetToTakeEffect`, `TestAFeedsTokenIsRefusedAsSuch`, `api.TestAViewersSearchGoesByWhatAViewerSees`, `intake.TestAnOlderPageTakesBackAtOnceAndSaysWhenPhotosStayBehind`.
- **Also:** After a restart, status gave fewer bytes for the last day than for the last epoch, whose count is kept. It now gives at least those: `status.TestEachTroubleShowsOnThePageAndInTheMetrics`.
- **Cost:** None.
