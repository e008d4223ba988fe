# After a switch, a closed call was open again at the address that its caller had corrected

- **Found by** a model tester, with `corrected_call_reopens_at_its_old_address`.
- **It showed so:** She pleaded at p0, and corrected the address at p1. The call was closed. The next operation had it open, with the old address alone.
- **Cause:** p0 notes such a correction in its own log, and never sends the note. The switch took it for a word that the hubs lacked, and sent the plea again.
- **Fix:** Only a sender's own message recalls a call.
- **Tests:** `store.TestTheLogsOwnNoteOfACorrectionElsewhereRecallsNoClosedCall`, and the tester's script.
