# A far hub never got its snapshot

- **Found by** a model tester. At a round trip of 1.1 s, 17 tries at 181 KB failed in 151 s, and sent 3.8 MB.
- **Cause:** Raft allows one deadline for all of it, by a rate and with no round trips, and begins each try from nothing on a new connection.

| Option | |
|---|---|
| A longer deadline | At 1.2 s and 2% loss one connection carries about 10 KB a second, by the usual formula. A deadline for that hides a dead hub for hours, and a break still loses all. |
| The follower pulls it, as it does volumes | One part at a time, so again one connection. |
| **Parts of 64 KB, twelve at once to a far hub, each tried again by itself** | Built. The follower then hands the checked file to its own Raft. |

- **Result:** The same script sends 415 KB in all, with no failed try, and the hub votes after 25 s.
- **Test:** `consensus.TestASnapshotGoesOnWhereItsConnectionBroke`. Two older tests' helper now sends by the new way; their checks are unchanged.
- **Left:** A follower that restarts, or a new leader, begins the transfer again.
