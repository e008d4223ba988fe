# "There is no boat" marked a trapped caller all clear

- **Found by** model testers of the calls and the operator's tools.
- **It showed** so: The row said that the danger was over, and the address that followed was dropped.
- **Cause:** Any denial without a kind was an all-clear, and an all-clear ended the follow-ups.
- **Fix:** A message is an all-clear only if `Features.Ends`, which votes share, holds for each of the device's calls that it may be about. It ends nothing, and any later word takes the mark away.
- **Tests:** `alarm.TestWhichRowAMessageReaches`.
- **Cost:** Fewer true all-clears are marked. They are still shown, and open the row.
