# A dead district read as calm until the next ranking

- **Found by** a model tester in Chromium, with epochs of five minutes. Every test had epochs of a second, which hid it.
- **It showed** 105 s after a district's cloudlets were killed. The Districts table, its heading and the briefing said "0 calls, 2 of 2" for almost four minutes. Status said "0 needing attention" and "up".
- **Cause:** The board had two ideas of silence. The header and the map went by the links in the stream. The other pages went by the last ranking's `missing`, and Status by whether a connection had ended, which a dead machine never does. The briefing and a district's Live were also drawn only at a ranking.
- **Fix:** All go by `cloudletsAway` in `tally.js`. `fetchDistricts` adds `lostSinceRanking` to each district's missing ones, so the table, the heading, the briefing and its lifelines follow. Any page is drawn again within 5 s of a change in that list. A cloudlet that had left the fleet also counted as heard, and so kept its district from ever being silent in the header. It no longer does.
- **Test:** `board.TestADistrictThatFallsSilentBetweenTwoRankingsIsSilentOnEveryPage`, in which no ranking comes.
- **Cost:** While the reader's links come and go, a page fetches its data every 5 s. A link that hangs is still called silent only after 75 s. `/v1/districts` still describes the ranking, and programs find the links in `/v1/silences`.
