# "The backflow resumed" ended a report of sewage

This is mended for hazards and damage, and open for outages and needs as `unlisted-subject-ends-a-trouble`.

- **Found by** the held-out sets of [a sure all-clear](../a-sure-all-clear.md).
- **Cause:** The grammar left the coming of an unlisted thing to the network, which has learnt that "back" and "resumed" are good news.
- **Fix:** If that is a text's only news, it ends no fire, flood, leak, damage or the like. Those are over when something has gone, whatever has come.
- **Tests:** `feature.TestTheComingOfAnUnlistedThingEndsNoHazard`. `train.TestNewsOfMoreTroubleEndsFewStandingOnes` now allows one wrong ending, where it allowed three.

A model wrote two grids of subjects and verbs before the change. This is the second, which played no part in it.

| | Bad returns that end a trouble, of 231 | Good returns that are heard, of 126 | Other all-clears that are lost, of 4,771 |
|---|---|---|---|
| Before | 35 | 52 | |
| Hazards and damage stand (kept) | 14 | 52 | 2 |
| Outages and needs stand too | 3 | 22 | 9 |

The last is "Let the coming of an unlisted thing end no outage either". It failed `train.TestOutAndBackEndFewStandingTroubles`, and was reverted. "The static is back" and "the router is back" differ only in a word that crest does not know.

**Cost:** "The buses resumed" no longer ends a flooded road. In the first grid, 3 of 44 heard all-clears were lost so.
