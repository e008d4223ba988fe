# Starting an operation on full disks stopped every hub, at every start

- **Found by** a model tester: 35 exits in 45 s.
- **Cause:** Nothing checked for room. The command was committed, and each hub must then write its live ledger again.
- **Fix:** The start asks every running hub, and refuses with the bytes that one lacks: three times its live ledger, and 1 MB. A hub that is down is not waited for.
- **Test:** `ledger.TestTheRoomThatABeginningAsksForIsEnough`, on a small volume. The tester's script covers the refusal at three hubs.
- **Left:** A disk that fills between the check and the commit, or a full hub that was down, still stops that hub until it has room.
