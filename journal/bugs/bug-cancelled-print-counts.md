# A cancelled print counted as a briefing, and two pages wasted their room

- **Found by** a model tester in Chromium.
- **It showed** so: after Cancel in the print dialog, the next briefing left out the changes that nobody had been handed. A tab that had printed kept its "Changes since" for good.
- **Cause:** A browser sends `afterprint` either way, and tells nothing more. The page then fixed its address, so that a second copy would match.
- **Fix:** The page asks whether it was printed. Until a yes, each briefing goes on from the last that was, so doubt repeats changes and drops none. The address is no longer fixed.
- **Also:** A note on a whole scene is on its card, and each household only points to it. On a phone, the map yields to the ranking once two scenes are listed.
- **Tests:** `board.TestAPrintThatWasCancelledKeepsItsChangesForTheNextBriefing`, `TestANoteOnAWholeSceneIsShownOnce`, `TestRankOneIsOnAPhonesFirstScreenBelowFiveScenes`. `TestABriefingSaysWhatHasChanged` now answers yes, and no longer opens Briefing again.
- **Cost:** One click for each briefing. On a phone, unread news, pinned incidents and late events still come before rank one.
