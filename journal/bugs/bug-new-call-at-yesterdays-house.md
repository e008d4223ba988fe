# A new emergency joined yesterday's row

- **Found by** a model tester of calls and scenes.
- **It showed** so: 20 hours after his rescue, a caller texted "44 Birch Lane" and "I have chest pain". The call was at his old address, with yesterday's boat, and so among no scenes that nobody has. An address before a possible plea was in no row at all.
- **Cause:** A word that might lead up to a call was filed in the sender's last row, as a last resort. That row was then no longer "long over", so the call joined it by its number.
- **Fix:** Once a sender's rows are all long over, the words before a call or a possible plea wait for it, as those of a new sender do. A possible plea that nobody took up is over after three hours too.
- **Test:** `scene.TestANewEmergencyHasNothingOfYesterdaysRow`.
- **Cost:** A possible plea over three hours after a closing has its own row among the calls, without the old address. `same_sender` leads to that.

Reading the fix showed a second way. If any row of yesterday's was still open, a word more than five minutes before the call still reopened the old row. It still does, since it needs some row, but no plea joins a row after that: `TestAWordThatReopensYesterdaysRowLeadsNoCallIntoIt`.
