# One fitted sum for joining, parting and doubting small groups

**This design lost, and 1daff911 took it back.** It is commit 72d9c51e. On the worlds it was better at night, and worse at the state's peak. But the whole suite then showed that it fuses small events with different names:
four fires became one row, two addresses were joined, and two tortures each had a merge that no evidence called for. One explosion in a real file got two rows.
Its weights were fitted to generated worlds alone. So the "Rules" column below is today's product, and the flood's fringe is as it was.

## The problem

At night 21 of 25 events were shown once, 72% of districts' leaders, with 18 needless changes an hour. Three sets of hand-set rules dealt with small groups: pieces, strays and fringes.

## The ceiling

A scratch build gave learning the true groups, and left the catalog and the matcher as they were. Cells are events shown once and changes an hour, over 8 seeds each.

| Groups | Light | Night | Its districts | Other worlds, light |
|---|---|---|---|---|
| The rules | 20.95, 7.8 | 21.21, 18.1 | 72% | 20.99, 7.2 |
| True | 23.92, 0.9 | 23.92, 1.1 | 98% | 23.45, 1.0 |
| True as far as a name or a pin links them; the rest get rows | 22.52, 4.4 | 22.79, 11.0 | 79% | 21.85, 3.0 |
| The same, remembering links for ever | 22.52, 4.4 | 22.81, 10.5 | 80% | 21.85, 3.1 |
| The same, and the unlinked get no row | 23.17, 1.2 | 23.29, 2.5 | 95% | 22.17, 2.4 |

So with this matcher no grouping reaches 24 at a light load: reports with no place decide near ties. Memory is worth nothing. Most changes, and most of the districts' misses, come from
giving a stray an ID too soon. With true groups, F1 was 0.955 with far relatives and 0.974 at 20,000 reports an hour, so 0.98 needs another matcher.

Of 56 merges and splits in four nights, 33 were right merges, 23 of those of one report. Ten were wrong merges, six were splits, and seven announced moves.

## What was built

`clues.go` sums 24 clues to whether a piece is of a heavier one's event. The same odds part neighbours, join pieces and adopt strays. Between clear odds for and against, a small group is *doubtful*, and gets no ID yet.
The weights are a logistic regression on about 120,000 offers that the learner itself made on 29 generated workloads. `TestTheOddsOfAJoinAreFair` checks them on other seeds; its own refit sees fewer offers, and gives other weights.

| Step | Light | Night | Its districts | Others |
|---|---|---|---|---|
| Likelihood ratios, unweighted, without strays or doubt | 20.41, 7.5 | 21.24, 19.6 | 71% | 21.29, 6.0 |
| With strays and doubt | 20.31, 7.4 | 21.18, 12.9 | 82% | 20.88, 7.8 |
| The same without parting neighbours | 20.29, 7.5 | 21.01, 13.8 | 81% | 20.85, 7.9 |
| One set of fitted weights, joining at even odds | 20.56, 5.9 | 21.12, 13.0 | 83% | 21.60, 4.1 |
| Joining from a nat | 21.13, 6.1 | 21.19, 12.0 | 83% | 21.50, 3.5 |
| Two sets of weights, and doubt by size | 21.26, 6.0 | 21.61, 12.6 | 86% | 21.93, 3.6 |
| *The reader was replaced here.* The rules | 20.93, 7.1 | 21.15, 19.6 | 71% | 20.88, 8.2 |
| With what the scripted scenes need | 20.76, 6.4 | 21.94, 11.6 | 86% | 21.54, 5.4 |

Light worlds lost their gain in the last step. Whether that was the new reader or a limit was not found. Only the last design is committed (72d9c51e).

## Wrong guesses

- **That the likelihoods could be added as they are.** Joins at +4 nats were right 90% of the time, and adoptions at +2 under a third of the time in light worlds.
- **That fitted weights would do everywhere.** They know noisy crowds, and failed 19 scripted tests of careful ones. So `heldApart`, `leavesAScene` and `leavesAName` stand over them.
  Without the last, a giant in `evacuated` took in whole events of its kind: 20.8 shown once against 22.6. The package is therefore no shorter.
- **Boosted trees** on the same clues had 11% to 18% less loss. They were not built in: they would learn the generators, and nobody could read them.
- **`sendHome`** earns nothing on any world, but two scripted evacuations need it.

## The real files, by eye

No row of either top 25 looked to be in the wrong town, judged by title and position alone. Houston is one area of 38 km with four dense parts, and 24 smaller ones, as before.
Haiti's rows are quarters and towns, and now wider in the capital. "Building damage at Jacmel" is two rows 450 m apart, and towns' points are drawn 160 m wide. Taking a town's crowded point for a placeholder
took Jacmel out of the top 25 altogether, so that was dropped, and the fault stays.

## On new seeds

Scored once each, with `crest-bench score`'s measures: events shown once, F1, and changes an hour. "Rules" is the tree a few commits before 72d9c51e. A world has 20,000 reports an hour and one seed, unless it says otherwise.

| World | Rules | 72d9c51e | Most misses are |
|---|---|---|---|
| Light, 6 seeds | 20.56, 0.934, 8.2 | 21.31, 0.940, 6.0 | Absent, then fused |
| Night, 6 seeds | 20.18, 0.927, 18.0 | 20.93, 0.936, 12.8 | Absent and fused alike |
| Its events of five phones; its districts | 84%; 71% | 88%; 81% | In districts, a second row |
| Daily, 35 minutes | Not run | 24.57, 0.967, 1.7 | |
| State, 30 minutes, and its districts | 24.83, 0.968, 14; 90.2% | 24.00, 0.960, 28; 89.9% | In districts, absent |
| The same, a second seed | 24.33, 0.968, 8; 91.5% | 24.17, 0.966, 10; 91.6% | The same |
| Far relatives, 100,000, 2 seeds | 24.00, 0.944, 1 | 24.00, 0.939, 1 | Absent |
| Flat, 100,000 | 22.08, 0.924, 2 | 21.83, 0.920, 5 | Absent |
| gulf, 2 seeds | 24.08, 0.965, 0.5 | 24.17, 0.967, 1 | Absent |
| highlands | 21.92, 0.919, 4 | 22.00, 0.918, 4 | Absent |
| bulletin | 23.08, 0.913, 1 | 24.17, 0.938, 0 | Absent |
| evacuated | 22.33, 0.878, 5 | 22.58, 0.880, 8 | Absent |
| nameless | 22.92, 0.910, 0 | 23.00, 0.910, 0 | Fused |
| namesakes | 23.58, 0.950, 1 | 23.58, 0.950, 1 | Fused |
| nicknames | 24.25, 0.979, 0 | 24.42, 0.981, 0 | Absent |
| reserve | 23.83, 0.954, 2 | 24.17, 0.955, 1 | Both |
| tags | 23.58, 0.979, 2 | 24.42, 0.982, 0 | Absent |
| template | 24.00, 0.978, 1 | 23.83, 0.976, 1 | Absent |

Even true groups leave 0.6 to 1.4 events absent. After outages, a cold step shares 25, 25, 25 and 22 rows on the four storms of the outage test, which are not new seeds.

**The state's peak is no better, and on one seed worse.** Seven of that seed's 14 changes were of one long road, which fell into patches and was joined again. Bringing back the rule for fringes in districts' samples,
with parting and growth restricted, gave 32 and 6 changes an hour on the two seeds; the restrictions alone gave 20 and 10. Neither changed the events shown once, so neither was kept. Why 7% of districts' leaders are absent there was not traced.

**It costs more.** Whole runs of the 26 smaller workloads took 183 CPU-seconds against 137, and the first state 281 against 228, on a loaded machine. In profiles, piecing and weighing are about two fifths of grouping at 20,000 reports an hour, and piecing a quarter at the state's peak.
Grouping still starts afresh at each call.
