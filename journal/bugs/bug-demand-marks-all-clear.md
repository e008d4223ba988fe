# "Please let us out" marked a call all clear

- **Found by** a model tester of the fixes, on the mended rule for [all-clears](bug-like-news-ends-vote.md). Half of it was older.
- **It showed** so: "dig us out" and "someone cut us out" marked a trapped caller's row. So did "we lifted him up onto the bed" a patient's, "ya se reporto" a missing son's,
  and "we are good to go" and "we dont need anything else".
  "Please put it out", "take us to high ground" and "I am at work now" ended a fire or a flood.
- **Causes:** A request has the words of its deed, and any verb before "us out" made an escape. Some new idioms had a second sense, and lifting somebody counted as treating them.
- **Fix:** An escape needs a verb that is surely past; any other is a demand, and ends nothing. Nor does a statement that opens with such a verb (`feature/request.go`).
  A state of an earlier time ends nothing ("he was fine this morning"), nor does a cause ("it was the grill"). Each idiom was read again for a second sense, and a dozen are gone or narrower.
- **Tests:** `feature.TestADemandToBeGotOutEndsNothing`, `TestARequestForADeedEndsNothing`, `TestAnIdiomInItsOtherSenseEndsNothing`, `TestMovingAPatientOrTalkingOfSomebodyEndsNoCall`.
- **Cost:** "My brother cut us out", "someone put it out" and "good to go" end nothing.
