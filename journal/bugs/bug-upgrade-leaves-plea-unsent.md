# After an upgrade, a plea that only the new reader knows was not sent

- **Found by** a model tester, with `upgrade_leaves_plea_unsent`.
- **Steps:** Under 2a105fa, send "I need help", which that release takes for no call. Send another reporter's "We are trapped at 12 Elm Street", and wait for its row. Upgrade, by hand or with `crest upgrade`. Wait 40 s for the first report's row, and only then read its receipt.
- **It showed** so: No row came, no call was counted as waiting, and `crest status` exited with 0. The receipt said `call: true, left: false`. Reading the receipt sends the call. A restore of an earlier backup then loses the row, while the receipt says `left: true`. A plea that is sent after the upgrade arrives, and comes again after a restore.
- **Cause,** from the code: The scan for calls begins at the hubs' cursor, which the old reader has moved past the report. `Cursor.Reread` serves only the upgrade from format 4.
- **Wrong guesses:** That the plea could never leave, and that reading an old follow-up's receipt would reopen a closed row.
- **Fix:** The cursor says how far an earlier release has read. For a week, each start reads the six hours before that place again, and sends the first plea and the other words of each sender whom that release took for no caller. Sending every call again would count crowds and repeats twice.
- **Test:** `alarm.TestAPleaThatAnEarlierReaderPassedOverIsSent`.
- **Cost:** That reading comes before a start's first call, and each link of that week sends those few messages again.
