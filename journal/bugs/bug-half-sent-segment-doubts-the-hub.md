# A cloudlet replaced a working link, and spent its budget on the new one

- **Found by** seed 400169 of the simulator: `rejoins`.
- **It showed** so: A cloudlet on 12,000 bytes was missing for `budget`, six minutes after its last fault.
- **Cause:** Its budget let out three pieces of a coded answer, and held back the rest. A hub acknowledges only a whole segment, but the cloudlet counted its wait from the first piece. After a second it doubted the hub, and sent hellos to the followers. One forwarded them, and the leader took that as a new link. The hellos and the new link cost 3,500 of the last 4,100 bytes.
- **Fix:** The wait for an answer begins once the peer has been sent all that it needs to give one.
- **Tests:** `lane.TestThePeerOwesNothingForSomePiecesOfASegment`.
