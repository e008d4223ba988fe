# Second rows, and what else keeps a district's leaders from showing once

## The problem

After [linking](linking.md), the region's districts showed 89.5 to 89.8% of their leaders once at the peak, against a ceiling of 95.5 to 96%.
A scratch build wrote each sampled report's group and entry, and a script set those beside the truth. These are the misses of one epoch, in points:

| Outranked | In two rows | Fused in its town | No entry | Under half | Fused with a far scene | Other |
|---|---|---|---|---|---|---|
| 3.0 | 2.4 | 1.9 | 1.3 | 1.3 | 0.3 | 1.2 |

Oracles on a later build, which scored 89.1%, said where the points are:

| Oracle | Gains |
|---|---|
| No event has a second row | 3.0 |
| Each report that linking left loose finds its event | 2.3 |
| No row has a wrong report | 2.1 |
| The catalog matches exactly as linking grouped | 1.0 |
| Every report is in the sample | 1.0 |

The first guess was that the catalog fails to follow the groups, since many examples showed it. That is worth one point. The rest is inference on events of five to ten reports.

## What was kept

Gains are in points of districts' leaders, on the first half hour of one peak that was tuned on. One run's noise is about 0.2.

| Change | Gain |
|---|---|
| A word's rarity goes by its own trouble's places, so "crane" no longer links two cranes | 0.4; far rows in districts 64 to 45 |
| Strays get no row beside any pair of reports, at six nats of doubt. Nor does a lone report that shows no scene | 0.3 |
| An entry whose reports are strays, or others', fades | 0.1 |
| A second landmark is as unlikely as witnesses show it to be. A constant of 4.5 nats gained 0.2 to 0.4, and doubled an evacuation's needless changes | About 0.1 |
| A storm's name is no label, and a town brings only reports that give no other place | 0.2 |
| A listed marsh or canal is a name, and no town; a house's bundle takes no other name | 0.1 each |
| An entry of an unrelated kind is not merged as misread. A waning bridge had vanished into a gas leak | On one light storm, 19.2 to 20.2 of 25 |
| The stricter veto on chatter is back | Lulls' rows of chatter 6.2% to 5.5% |

## On new seeds

"Before" is f1b54120. Rows with a star are from before the last fix, which ended the looser merges below. That fix moved two peaks and four lulls by 0.2 points at most, and gained 0.9 on four nights.

| | Before | Now | Goal |
|---|---|---|---|
| Peak, seeds 8801 and 8802: districts' leaders shown once (ceiling 95.9%) | 90.3%; 90.2% | 90.9%; 91.0% | 95% |
| The same in the first epoch | 91.6%; 88.9% | 91.3%; 90.3% | 95% |
| Far rows in the top 25; in districts | 1, 1; 171, 125 | 1, 1; 131, 119 | 0 |
| Turned IDs in districts | 8; 6 | 4; 10 | 0 |
| Needless changes an hour | 8; 13 | 9; 9 | 5 |
| Peak, seed 8803 *: leaders; far rows in the top 25; needless changes | 89.2%; 5; 6 | 90.2%; 6; 11 | |
| Lull, 8801 to 8805 *: leaders (ceiling 87 to 97%) | 69 to 79% | 81 to 86% | 95% |
| The same: rows of chatter; needless changes an hour | 4.8 to 7.2%; 13 to 15 | 4.0 to 6.5%; 9 to 17 | 5%; 5 |
| Night, 7311 to 7314: leaders; top 25; needless changes an hour | 80.8%; 22.15; 13 | 85.4%; 22.11; 13 | |
| State, 20 minutes, 8801 *: leaders; top 25 | 93.5%; 24.75 | 94.0%; 24.5 | |
| Daily, 30 minutes, 8801 and 8802 *: top 25; far rows; needless changes an hour | 24.7; 11, 21; 0, 4 | 24.8, 25.0; 11, 20; 0, 4 | 24; 0; 1 |
| Fourteen older worlds, 8801 and 8802 *: top 25; F1 | 23.52; 0.950 | 23.51; 0.950. The worst run loses 0.33 | |

So quiet hours gained 5 to 8 points, and the peak under one. Far rows in the top 25 and turned IDs did not improve. The far rows that were read are heavy events of which a light far one makes up 1 to 4%.

## What failed

None of these was committed, but for the first two.

- **Joining without a link** gained 0.2 at the peak, and cost `evacuated` 0.7 to 1.2 events of 25. "Measure how often a scene has a second landmark, and keep the need for a link" took it back.
- **Merging whenever linking says so** gained 0.3 on the two tuned seeds and nothing on two new ones. Nights had 15.5 needless changes an hour against 13. "Merge a noisy crowd's entries only on clear evidence again" took it back.
- **Fitting an entry's names to its group,** by weighing what each name would bring: 0.0 for adding names, for dropping them, and for a new rule on shared ones. A name that one report links is about as often wrong.
- **Letting every prevented entry in:** 0.0, with twice the needless changes.
- **Drawing every unmatched vote:** 0.0. A twentieth of the cloudlets are not quiet and hold 28% of the votes, and their links thin the sample. So quiet cloudlets do not end `district-misses-unsampled-crowd`, nor `new-event-waits-an-epoch`, whose second count those cloudlets would still make.
- **An ID keeps its first landmark:** 6 turned IDs against 4. Most turned IDs begin as two fused events, of which one wanes.
- **Moving ten of the linker's constants,** several both ways: none gained over 0.2. Looser joins add far rows, and stricter ones lose leaders.

## Rules that were deleted

Thirty passes were each turned off in the quick scripted scenes. Fifteen passed those. Of them, slower scenes need `thinAreas`, `findLandmarksAmongHouses` and `findSettings`, and nights need `findListedTowns`.
`amongRelatives` and `keepTowns` stay for [gains that no test holds](what-each-rule-earns.md), and `takeFringes` was not tried further.

The other eight are gone: `sendHome`, `fled`, `dropStrays`, `areToldInTwoTowns`, `tellsFromAfar`, `farFromListedTown`, `farFromCloudlets` and `isCommonerAfar`. Linking does their work. With all fourteen off, twenty light storms showed 18.88 events once, against 18.92.
The large passes stay, since scripted scenes with true pins fail without `pieceTogether`, `adoptStrays` or `partNeighbours`.

## Speed

**Learning only the neighbourhoods that changed was not built.** Of the 200 squares of 40 km that have cloudlets, 196 get a report in an epoch of the peak, and 126 in a lull. And the grouping of pins, which is the part that could be kept, is 7% of `crest rank`. Matching is 20%, and linking about as much.

A step now builds the last scheme once, and more of its indexes in parallel. Three alternate runs on 8 cores could not tell that from noise:

| | Before | After |
|---|---|---|
| The region's peak hour | 28.4, 32.6, 44.7 s | 27.2, 28.1, 45.6 s |
| 2 million reports | 21.4, 24.2, 31.8 s | 20.8, 23.8, 25.4 s |

About a second of each of the region's epochs is serial, in some thirty places of under a tenth each.

## Changes to the catalog

In the peak's sixth epoch, 1,158 of 3,378 entries change in what cloudlets see, 326 are new, and 146 fade. The changes are 436 new names, 318 weights, 259 reaches, 205 marks of shared names, 148 kinds and 147 shapes.
Wider margins for weights and marks saved a tenth, with 56 far rows against 49. A least reach of 400 km saved a twentieth, and lost up to 0.8 points in lulls. Neither was kept.
Between hubs, 3,046 entries also change their witnesses' scores, and 1,669 their anchors. That was not cut.
