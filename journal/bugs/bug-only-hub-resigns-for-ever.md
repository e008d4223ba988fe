# An only hub resigned, and nobody could succeed it

- **Found by** a model tester, with `members/only_hub_resigns_for_ever`.
- **It showed** so: A replaced or recovered hub booted after two hours, before any cloudlet. It took no call and published nothing until it was restarted.
- **Cause:** It made way for a hub that might hear a cloudlet, and waited for its term to end. An only voter's term never ends. Every other reason for a handover did the same.
- **Fix:** `resign` pauses and leads again if no other hub has Raft's vote, whatever the reason. The check of the clock keeps listening at an only voter. A hub that is joining is no longer asked for history, since one that was never started kept a lost file "being fetched" for ever.
- **Test:** `consensus.TestAnOnlyVoterLeadsAgainAfterAHandover`.
- **Cost:** None known.
