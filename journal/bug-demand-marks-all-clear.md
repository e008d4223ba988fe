# "Please let us out" marked a call all clear

- **Found by** the model tester `breaker13`, on the mended rule for [all-clears](bug-like-news-ends-vote.md). Half of it was older.
- **It showed** so: "dig us out" and "someone cut us out" marked a trapped caller's row. So did "we lifted him up onto the bed" a patient's, "ya se reporto" a missing son's,
  and "we are good to go" and "we dont need anything else".
- **Causes:** Any verb before "us out" made an escape. Some new idioms had a second sense, and lifting somebody counted as treating them.
- **Fix:** An escape needs a verb that is surely past; any other is a demand, and ends nothing. Those idioms are gone or must end their clause.
- **Tests:** `feature.TestADemandToBeGotOutEndsNothing`, `TestMovingAPatientOrTalkingOfSomebodyEndsNoCall`.
- **Cost:** "My brother cut us out" and "good to go" end nothing.
