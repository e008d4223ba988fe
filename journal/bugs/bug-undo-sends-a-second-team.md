# Undoing a closing gives a house a second team

- **Found by** a model tester, with no fault.
- **It shows so:** Lee closes Boat 4's call, Kim gives the house's other call to Boat 5, and Lee presses Undo. That gets 200, and the scene then shows both teams.
- **Cause:** `RuleOnCall` looks for other teams only if a decision names an owner.
- **Open.** No fix was tried. Refusing the undo was rejected on paper: it would leave a plea closed, which is worse than two teams that the scene shows.
- **Test:** `calls.TestUndoingAClosingWarnsOfTheTeamThatWasSentSince`, marked `undo-sends-a-second-team`.
