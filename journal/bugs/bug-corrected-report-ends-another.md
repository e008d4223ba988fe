# A retraction that corrected one report ended another

- **Found by** a model tester of the reader.
- **It showed** so: a sender reported "We are trapped" and a gas leak, then corrected the leak to "false alarm". The first lost its vote, and its call was marked all clear.
- **Cause:** A bare retraction was of its sender's last report that was not corrected. Its own target was corrected, so it fell on the one before. The alarm judged any all-clear against the device's calls.
- **Fix:** News that corrects a report follows that report, and one that names no trouble is narrowed to it (`tally/ballot.go`). If that report has not come, or has left the window, it ends nothing.
  A corrected report still counts as what its sender said last. A correction marks a call only if it leads back to that call.
- **Tests:** `tally.TestNewsThatCorrectsAReportEndsNoOther`, `alarm.TestGoodNewsThatCorrectsAnotherReportMarksNoCall`, `TestAHeldRetractionOfAnUnknownSeqMarksNoCall`.
- **It caused** a bug, which a model tester of the core found: an all-clear that was edited ended nothing, since it corrected no report. It now follows what its first version followed: `TestAnAllClearThatIsEditedStillEndsItsVote`.
  And what such a correction ended came back once its target left the window. It now ends nothing newer than its target, unless it names its own trouble and place: `TestAReportLeavingTheWindowChangesNoLaterVote`.
- **Cost:** A sender who reports one trouble twice, and corrects the first to "false alarm", keeps the second's vote. A caller who edits a later word into "we were rescued" gets no mark. A retraction of a report from before the window is not in `disputed`.
- **Tried and failed:** Ending that second vote for good. Once the target has left the window, nothing says what it was about, so the correction would fall on any later report, as at first.
