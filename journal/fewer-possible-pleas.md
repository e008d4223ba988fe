# Trying for fewer possible pleas, false calls and rows of chatter

## The problem

After [training on real pleas](doubtful-messages.md), a fifth of generated reports of trouble were possible pleas, which is too many for a region to read. Of real harmless requests, 12% were calls and 29% possible pleas.
In a lull, 7% of districts' rows were only chatter, against a goal of 5%. Any cure had to leave a row for 98% of real pleas.

## The data

The weights stayed as they were, since a new training changes readings at random. Rules were chosen on the taught and tuning parts of the real messages, on 382 [new model-written ones](../internal/lab/train/tuning/messages.txt),
on San Diego's 311 reports, and on workloads of new seeds. Only about 20 pleas that training never saw are no call, so that data says little about the last 2%.

## Possible pleas

A second model over the network's scores did no better than the present mean. Each was fitted in five folds, and its bar set to miss as many pleas and doubtful messages as now. The figures are the shares of other messages that are possible pleas.

| Grade | Real English | Real Creole | Tweets | A lull's troubles | Its chatter |
|---|---|---|---|---|---|
| The present mean | 28% | 40% | 16% | 21% | 11% |
| Logistic, 17 scores and signs | 30% | 34% | 20% | 52% | 17% |
| The same with all 320 hidden units | 34% | 33% | 20% | 56% | 15% |
| Boosted trees | 26% | 31% | 11% | 34% | 10% |
| Logistic, 7 signs, fitted only on texts that are no call | 38% | 46% | 23% | 19% | 19% |

We had expected the hidden units to help. They order the bulk better (an AUC of 0.84 against 0.80), but the bar is set by the few oddest pleas, which nothing orders well.

Plain rules did better. Where no kind that befalls people is likely, an English or Spanish text loses a unit for each *calm sign*: it tells of nobody, it is plainly an aside, or its trouble befalls a thing.
At the present bar, that took a lull's troubles from 22% to 11%, its chatter from 11% to 8%, tweets from 17% to 10% and real English from 30% to 25%, and lost none of 631 pleas.

**It failed.** Of the 334 described pleas that the tests keep, 97.9% then had a row, under the goal. We did not try weaker forms against that test. The attempt is "Let calm signs take a text off the list of possible pleas".
The signs now only order the list, which costs no row. The list is as long as before, but half of a lull's troubles on it have sunk to its end, or were there.

## False calls

Every rule that we tried moved along one curve. Raising the bar until false calls in English halve, from 8.6% to 3.9%, takes calls among the tuning pleas from 95% to 70%.
The mildest rule turned a weak danger into a possible plea if nobody seemed harmed and the screen disagreed. It cost one of 631 pleas its call. It also took a bare "911", which is a settled reading, so it then spared terse texts.

| Sealed, scored once | Before | With that rule |
|---|---|---|
| Of 255 pleas: calls; any row | 216; 250 | 213; 250 |
| Calls among 2,522 other messages in English | 294 | 263 |
| Among 2,255 as sent | 344 | 300 |

An eighth fewer false calls is not worth three pleas on a list that nobody can read whole, so "Keep a call that only the screen doubts" took it out.

## Chatter

About eight of the generator's sentences make most of the chatter that votes. Teaching them would have met the goal and proved nothing. One is a forwarded false rumour, which no reader can tell from a report.

| The veto on chatter | Real requests that vote | A lull's troubles | Its chatter | Tweets |
|---|---|---|---|---|
| Network and screen add up to under -3 | 90.2% | 99.6% | 5.2% | 6.0% |
| Under -2 | 89.6% | 99.5% | 4.1% | 5.4% |
| Under 0 | 85.8% | 99.4% | 3.5% | 4.1% |
| Under -3, or both doubt it | 89.9% | 99.5% | 4.7% | 5.3% |

We chose "under -2, or both doubt it". Districts' rows of chatter fell from 7.4% to 5.5% in the lull that it was chosen on, and from 7.1% to 5.5% in a new one, with as many events shown once. The goal of 5% is still missed.

With it, the one seed of `TestALightLoadKeepsItsIDs` has six needless changes, one over its limit. Twenty new seeds of that load have 155 without it and 154 with it. "Hold back the stricter veto on chatter" took it out.
