# Two dispatchers at the same moment both sent a team to one house

- **Found by** a model tester, with three healthy hubs.
- **It showed** as two 200s in 9 of 12 pairs, each for another call of one house. The scene then listed both teams.
- **Cause:** Other teams were looked for as a decision was prepared, and not again at its place in the journal. Scenes cannot be asked there, since they depend on the rules that a hub has at that moment.
- **Fix:** An assignment's entry names the rows without a team at and near its place. Every hub refuses it if one of those has another team by then. A cut-off site asks the same before it keeps a decision for the hubs.
- **Weighed, and not built:** looking again after the commit, and undoing. Both could then lose, and a retry would be told that it had succeeded.
- **Test:** `calls.TestOfTwoTeamsThatAreSentToOnePlaceAtOnceOneIsRefused`. The tester's case then gave one 409 in each of 12 pairs.
- **Cost:** Up to 200 IDs in an assignment's entry, and a read of each of those rows at every hub. That was not timed. This 409 names no teams, and asks to read again.
- **Left:** A race is not seen beyond those 200 rows, on a call that came after the later decision was prepared, or between two possible pleas. The scene then shows both teams, as news.
