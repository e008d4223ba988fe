# Hinted all-clears go unheard, and some jokes vote

- **Found by** the reader's own measurements (K6). `train.TestIndirectWordsThatTrainingNeverSaw` marks both, and `indirect-plea-is-no-call`.
- **It shows** so: "never been so happy to hear the ac" ends no outage. "trapped under a sleeping cat" is a call.
- **Cause:** Each takes knowledge of the world that a small network lacks. Both errors are on the safe side: a trouble stands, or a person reads a joke.
- **Tried and failed:** "Train the reader on hints, jokes and indirect all-clears" added 27 patterns and ten conversations, and trained again. They were written after seeing the misses, which flatters the result.

| Model-written and model-labelled | Before | After |
|---|---|---|
| Pleas that are no call, of 124 | 3 | 1 |
| All-clears unheard, of 142 | 25 | 21 |
| The same, of the 19 newest | 5 | 5 |
| Harmless messages that vote, of 166 | 12 | 13 |

It ended none of the three bugs, and `feature.TestKindsOfHaitiTitles`, on real messages, fell below its limit. So it was reverted.
