# A possible plea was not followed as a call is

- **Found by** a model tester of calls and scenes.
- **It showed** in four ways. The sender of an assigned possible plea texted a new address, which became a row at the very end of the possible pleas while the boat went to the old one. "My father is trapped" took in its sender's "I feel dizzy", with that row's nurse as his team. Taking back a thank-you marked a standing plea as over. A yes after another call had no row.
- **Cause:** Only calls were households. A possible plea's row had rules of its own, and its sender's first call took in all earlier words.
- **Fix:** A possible plea, and a text in an unknown language, is sorted by the rules for calls. See [the design](../possible-plea-as-household.md). A placeless row with a team also no longer joins the scene of a call that has none.
- **Tests:** `scene.TestAPossiblePleaGathersWhatACallWould`, `TestAYesMovesNoMessageAndNoDecision` and `TestAPossiblePleaWithATeamIsFollowedAndKeepsThatToItself`; `calls.TestTheTeamOfAPleaWithoutAPlaceIsNotThatOfItsSendersNextCall` and `TestTheRowsAndDecisionsOfFormat8Stand`.
- **Cost:** A device that sends a possible plea and then a separate call has two rows where it had one. The call's row still shows both.
