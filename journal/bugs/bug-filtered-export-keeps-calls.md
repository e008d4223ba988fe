# An export of some scenes' calls kept closed calls, and its `since` a false copy

- **Found by** a model tester of the connectors.
- **It showed** so: A boat's map, with `owner=Boat+3`, got no deletion for its closed call. With `show=unowned&since=N`, a house's second call stayed after the first had got a team.
- **Cause:** The deletions were filtered by the present scenes, and a closed call is in none. And `since` follows rows, while such a filter goes by the other rows at a place.
- **Fix:** The deletions are not filtered by scene. Each scene notes the version at which it was made, and `since` adds the rows of every newer one. The reply's version is taken before the scenes are chosen.
- **Rejected:** Adding the rows at each changed row's place. A corrected call leaves no trace at its former place.
- **Wrong guess:** That the fix had failed, since the tester's script still did. It took the link inside a deletion for a call. Reading only each event's own ID, it fails before the fix and passes after.
- **Tests:** `api.TestAClosedCallLeavesItsTeamsMap`, `TestSinceKeepsATrueCopyOfChosenScenes`.
- **Cost:** A map gets deletions of calls that it never had. After a hub's restart, such a `since` names every open call once.
