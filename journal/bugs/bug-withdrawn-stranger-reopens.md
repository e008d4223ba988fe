# A closed event returned by people who had taken their reports back

- **Found by** a model tester of the core.
- **It showed** so: Five people kept repeating a resolved fire. A stranger reported it and withdrew or denied that. The event came back with the five, "by new people".
- **Cause:** The sample of a closed event's people held each sender's newest report of trouble, and none of their later words. Forwards of one text also each counted.
- **Fix:** It brings the later words, as other samples do, and up to eight earlier reports of a sender whose newest may have ended. Only a report that stands makes its sender new, and the forwards of one text count once.
- **Tests**, in `test/rulings`: `TestPeopleWhoTakeTheirReportsBackLiftNoClosing`, `TestPeopleWhoTakeBackOnlyOneOfTwoReportsAreNew`, `TestTheForwardsOfOneTextOutnumberNobody`. `tally.TestASampleOfPeopleCanBeRebuiltFromAnyPartThatHoldsIt`.
- **Cost:** Those words travel, within the sample's limit. A sender who takes back eight reports one by one, and lets an older one stand, is not seen as new.
