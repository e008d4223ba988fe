# A reopened call was not pushed while another at its scene had a team

- **Found by** the model that rebuilt the webhooks, which left it as a known issue.
- **It showed** so: Ana and Ben plead from one address. Boat 3 has Ana's call, and Ben's is closed. Ben writes again, and no push names him until Ana's call is closed or handed back.
- **Cause:** A scene was due only if nobody had any of it. [Pushing it whole, with its owner](../webhooks-rebuilt.md#a-reopened-scene-that-had-a-team), had been tried and undone: a program takes a push for a scene that wants a team.
- **Fix:** The push is of the reopened calls, under the scene's ID and place, and only if those are grave by themselves. It has no `owner`, and names the teams at work in `other_teams`. Its keys are those that the whole scene would have, so nothing comes again when the other team leaves.
- **Wrong at first:** The push had every call without an owner. A model tester showed that a closed caller's thanks then pushed a neighbour's old plea, although a boat had the house (`api.TestThanksPushNoNeighbourOfATeam`).
- **Not chosen:** A key of its own for "reopened beside a team". That would push the call again whenever a team came to a neighbour or left.
- **Tests:** `api.TestEachReopenedCallIsPushedBesideAnyTeam`, `TestAReopenedCallsPushNamesItsSceneAndTheTeamThere`. `TestEachSceneThatWantsATeamHasBeenPushedSinceItCameBack` forbade these pushes. It now allows one for a scene with a reopened call, and the first test holds those to the rule.
- **Cost:** One more push for each such reopening. A look copies the members of each scene that has a team and unread news.
