# Hinted all-clears go unheard, and some jokes vote

- **Found by** the reader's own measurements. `train.TestIndirectWordsThatTrainingNeverSaw` marks both, and `indirect-plea-is-no-call`.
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

## A lower bar

After [training on real pleas](../doubtful-messages.md), the tests' sets just meet the goal of 85% heard and 1% ended. [A new set](../../internal/lab/train/tuning/pairs.txt), written without sight of any miss, is a little under it, though 50 pairs cannot tell 82% from 85%.
Eight of its nine misses were read as disputes, so "Lower the bar for an all-clear where no life is at stake" took that bar from 0.75 to 0.

| Model-written and model-labelled | Bar of 0.75 | Bar of 0 |
|---|---|---|
| The new set, which chose the bar: heard of 50; ended of 50 | 41; 1 | 44; 1 |
| The tests' sets: heard of 183; ended of 266 | 156; 0 | 157; 1 |

The gain did not carry over, and in `feature`'s own conversations "Never mind the photo, it didn't send" put out a fire. So it was reverted.
