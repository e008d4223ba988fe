# An event stayed at the old position after its only report's landmark was corrected

- **Found by** a model tester of the pages. 62bce8a has it too.
- **It showed** so: The call moved to the right landmark, and the event stayed 7 km away. Removing the photo that had placed it did the same.
- **Cause:** Only precise pins could change a shape, and the address held the report in the event wherever that lay. So a pin, a coarse fix or a withdrawal had the same fault.
- **Fix:** Where all reports are known and none lies in the shape, it is drawn afresh if a replaced report gave it, or if it is a listed place and the reports now give a distant one.
  A position whose report has only left the window stays.
- **Tests**, in `test/events`: `TestAnEventFollowsItsOnlyReportsCorrectedPosition`, `TestAnEventLeavesThePinOfAWithdrawnReport`, `TestAnEventKeepsAPositionThatNobodyTookBack`.
- **Cost:** An event has no position after its only one is taken back. Nor has it if its only report gives none, and has just corrected one that left the window.
