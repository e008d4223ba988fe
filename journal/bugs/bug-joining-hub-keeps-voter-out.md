# A hub that never ran kept a voter out

- **Found by** a model tester, with `members/joining_hub_keeps_voter_out`.
- **It showed** so: A voter on a new machine waited for ever for a hub that was added but not installed.
- **Cause:** A hub without a witness had to hear every other hub.
- **Fix:** The leader names the joining hubs that Raft has given no vote, and those are not waited for. Going by the hub's own roster was rejected: a founder's old file calls its successor joining, and the founder would elect itself.
- **Test:** `hubs.TestAHubOnANewMachineNeedsNeitherABackupNorAHubThatNeverRan`.
- **Cost:** None known.
- **Not covered:** Of two voters, one cannot lead without the other, so the wait remains. The emptied hub may have given the newcomer its vote.
