# A trouble that had only paused was taken for over

- **Found by** measuring the rule on fresh conversations, all model-written and model-labelled.
- **It showed** so: "it stopped sparking" ended a fallen line, "ya despertó" a man who could not breathe, and "we drove out of it, ok now" a chemical cloud.
  "It's back on" and "false alarm it was steam" ended nothing.
- **Cause:** The end of a sign was taken for the end of its trouble, and a bare "ok" after the sender's own news for the state of the trouble.
  A retraction without a comma took its explanation for its subject.
- **Fix:** What stops doing something, or has passed, still stands. Being pulled out or waking treats no injury. A bare "ok" after "we" is of the sender.
  A bare "it is back" ends only a lack of power or signal.
- **Tests:** `feature.TestATroubleThatOnlyPausesOrMovesStands` and `TestStandingTroublesStandAndAllClearsAreHeard`.
- **Cost:** "Ya despertó y está bien" no longer marks a call all clear.

| Set, at first sight | Standing troubles ended | All-clears heard |
|---|---|---|
| 190, written before their writer had read the rule | 2 of 120 | 56 of 70 |
| 145, after a first mending | 3 of 90 | 42 of 55 |
| 120, on the rule as it is | 1 of 75 | 42 of 45 |

The first mending changed nothing on the second set, so mending generalises little, and the third set is partly easier: the unmended rule gives it 1 and 40.
Its wrong ending is left, to keep it a measure: "ya llegó el doctor" ends a lack of medicine. So is one from a probe: "it hasn't collapsed" ends a cracked bridge.
Both have a marked test, `feature.TestGoodNewsOfALikeTroubleEndsNothing`.

## The other figures of docs/reading.md

The 500 messages and 123 conversations that they were of had not been kept apart, so new ones were written. Kinds and precision rose only because those are plainer: the reader
before these changes gives them 99%, 2% and 0.97, 0.97. Precision fell by 0.01 because [doubt now makes a call](bug-indirect-plea-is-no-call.md).
The training messages' all-clears were given as 60% heard, and 30% for rescues, by a method that was not recorded. Counting those that end their labelled kind
gives 50% for both, and 49% and 50% before these changes. The F1 of real messages and the share of sympathy that counts did not move.

What is left is the known issue `like-news-ends-vote`, with a marked test in `feature/open_test.go`.
