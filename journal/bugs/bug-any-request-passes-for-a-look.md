# After a cut between hubs, a plea was closed through a scene unseen

- **Found by** a model tester of the API.
- **It showed** so: a program read version 2 of a call at a cut-off hub, while "the baby is not breathing" made version 2 at the others. It then closed the call without `seen_of`, with 200, either at the leader after a decision on any other scene, or through `/v1/scenes` at the hub that was coming back.
- **Cause:** The check went by addresses. Any successful request under `/v1/scenes` counted as a look at all rows, and so did a list of one row or of closed ones. Only `/v1/calls` was held back until the hub had passed on its own decisions, and the hub asked whether all the others were home, but not itself.
- **Fix:** The API tells the check which rows a reply has, and at which versions (`calls.NoteShown`). Nothing else is a look. A returning hub holds back decisions on scenes too, and counts itself among those that may be away.
- **Tests:** `api.TestOnlyTheRowsInAReplyCountAsRead` and `desk.TestAHubPassesOnItsOwnCallsBeforeItTakesADecision`.
- **Cost:** A list notes each of its rows that has changed since it began, in a table of 131,072. A program without `seen_of` whose look has dropped out of that gets one 409, and only while a hub is away.
