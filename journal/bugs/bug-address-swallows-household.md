# One phone's calls at two places were one row

- **Found by** a model tester of the clients.
- **It showed** so: "My mother is trapped on her roof", at "Oak Street", and then "My brother is trapped in his car", at "14 Elm Street", with one contact, gave one row: the mother's, at Elm Street.
- **Cause:** An address was compared only with another address, and a place box that named nothing known with nothing. A call that was taken back left its address behind.
- **Fix:** Any two different places part two calls, the place box's own words among them. A call gives a row its first place only if neither is about a third person. One that is taken back takes its place and contact along.
  At first it did so even if another message gave them too, as a model tester of the fixes found.
- **Tests:** `alarm.TestOnePhonesCallsAtTwoPlacesHaveTwoRows`, `TestARowKeepsWhatAStandingMessageStillGives` and `TestOnlyItsSendersOwnSecondCallGivesARowItsPlace`.
- **Cost:** A caller who pleads again with a better address may have two rows, which `same_sender` ties.
