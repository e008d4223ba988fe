# A late "this is not a drill" missed its sender's call at another cloudlet

- **Found by** a model tester, while trying [the fixes for a drill's end](bug-drills-end-drops-real-callers.md).
- **It showed** when a victim pleaded at p1 in a drill, and wrote "This is not a drill" at p2 while that was cut off. After the switch, the storm had a row with those words and no address.
- **Cause:** The switch decides once who is real, from what the hubs have. Only a cloudlet looked again later, and only in its own log.
- **Fix:** A call says that it denies a drill. The index keeps such calls until an entry settles them. The leader opens the ended drill, and commits that sender's messages as quotes. Messages are a set, so a new leader may do it again. A row that was closed over three hours before her word stays behind.
- **Rejected:** Searching each call's text at the hub costs a regular expression for every call. Reading the journal at each election costs minutes in a long storm. Carrying all of a drill's calls, hidden, would outlast its purge.
- **Cost:** One bit in a call's facts, and a field in an entry. After a drill that is not purged, the leader looks at one table at most once a second. Each such word makes it sort the drill's calls again. The recalled rows lose the drill's decisions, and their photos stay in the drill.
- **Left:** A plea whose text the hubs never had in the drill cannot be fetched so.
- **Tests:** `outage.TestSayingThatItIsNoDrillReachesACallAtAnotherCloudletAfterTheSwitch`, and `calls.TestALateDenialRecallsOnlyItsSendersMessagesAndOnlyOnce`. The first replaces a test of the index alone, which has no ended drill to ask.
