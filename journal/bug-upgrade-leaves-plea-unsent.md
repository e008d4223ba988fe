# After an upgrade, a plea that only the new reader knows was not sent

- **Found by** a model tester, with `upgrade_leaves_plea_unsent`. It is open, and has no Go test.
- **Steps:** Under 2a105fa, send "I need help", which that release takes for no call. Send another reporter's "We are trapped at 12 Elm Street", and wait for its row. Upgrade, by hand or with `crest upgrade`. Wait 40 s for the first report's row, and only then read its receipt.
- **It showed** so: No row came, no call was counted as waiting, and `crest status` exited with 0. The receipt said `call: true, left: false`. Reading the receipt sends the call. A restore of an earlier backup then loses the row, while the receipt says `left: true`. A plea that is sent after the upgrade arrives, and comes again after a restore.
- **Cause,** from the code: The scan for calls begins at the hubs' cursor, which the old reader has moved past the report. `Cursor.Reread` serves only the upgrade from format 4.
- **Wrong guesses:** That the plea could never leave, and that reading an old follow-up's receipt would reopen a closed row.
