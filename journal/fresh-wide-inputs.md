# Wide, dense and mixed inputs, written afresh

## Method

Nineteen model-written inputs were made, fifteen of them before reading the learner: floods as a disc, a ring, a river and a region of 44 km; events told in Swahili, Turkish, Thai and Finnish;
first names among flat scores; an evacuation; namesakes; and buildings with many needs. Each change was then scored on 48 generated workloads
(six worlds, seeds 13301 to 13308, 12 cloudlets, 30,000 reports an hour for 20 minutes) and on 16 more of all ten worlds. Those were used to choose, so they are no blind test.

Floods, languages, the evacuation and namesakes were right at once. Four things were not.

| Input | Was | Cause | Change |
|---|---|---|---|
| Six first names sought all over 30 km, with few other households | Ranks 1 to 7 were phantoms | Each lone pin was an event that went by the name, so the name seemed common nowhere, and took every use | Lone pins do not show that a place goes by a single word |
| A prison, a hospital and a tower with three to six troubles, among 40 other events | Each in two or three events | Scenes with only a power cut outweighed the building. Without a name there was no building | Three kinds, two of them needs, under one name or on one point are one incident |
| Denials of a rumour about "the 1700 block of" a street, misread as reports | A phantom 2 to 3 km wide, on 5 of 16 seeds | The rule on hearsay knew only houses and corners | Pins that name a street and lie far to both sides of any line are hearsay |
| Quicksand, or an unknown tag, at a fire's spot | One event | A word was a kind only if three scenes had it | One scene will do, if most of its pins have the word and it is seldom said of a known kind |

Events shown once, F1, and phantoms an epoch, each a mean of eight seeds:

| World | Before | After |
|---|---|---|
| `gulf` | 23.47, 0.956, 0.22 | 23.47, 0.957, 0.12 |
| `highlands` | 22.59, 0.906, 0.19 | 22.62, 0.906, 0.03 |
| `bulletin` | 22.78, 0.924, 0 | 22.88, 0.926, 0 |
| `tags` | 23.44, 0.963, 0 | 23.50, 0.965, 0 |
| `template` | 24.44, 0.976, 0 | 24.38, 0.976, 0 |
| `reserve` | 22.84, 0.942, 0 | The same |

Of the other 16, one `gulf` rose from 24.17 to 24.50, and the rest did not move. `template` loses because its events share landmarks by chance.

## Tried and dropped

| Idea | Result |
|---|---|
| Any three troubles at a scene where someone names a building are one | `reserve` 22.84 to 22.56: neighbours fused |
| Three kinds under one name, with only one need | One `evacuated` 20.2 to 18.5, one `tags` 24.3 to 22.8: two hazards and a need do meet by chance |
| Taking the commonest unknown word for the kind, whatever other words its reports have | One `tags` 24.75 to 23.0: a nickname was taken for a kind, and split its event |
| Ruling that out if any of their words goes with a known kind | It lost the gain on `bulletin`. Only words that most of them have count now |
| Hearsay only for kinds that do not spread, and only for a round bell | Left 0.16 and 0.12 phantoms on `gulf` and `highlands` |

## What remains

Reports in an unread language at the very spot of a known event count for it. Nothing in them says whether they tell of it or of another trouble.
One `gulf` seed keeps a phantom at ranks 18 to 23, which begins with a misread rumour about a corner.
