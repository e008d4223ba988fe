# Two relatives drew a town's event in their city

**Found by** a model tester, with `grouping/two_relatives_move_a_town`. Five pins lay in four far cities, and the two that agreed placed the event.

**Cause.** `farFromTown` took any two senders who agree for the town.

**Fix.** If no report came from a cloudlet there, and more pins lie in ones and twos elsewhere, nobody agrees, and the event stays unplaced.

**Cost.** Ten worlds were scored on seeds 52101 to 52104, with 20 cloudlets, 20 minutes, 3,000 or 15,000 reports an hour, and 15% relatives in `gulf` and `highlands`. 38 of 40 scores are unchanged, and no top-3 event is newly absent. The worst, `highlands` 52101, shows 17.25 events once in place of 17.75. Limiting the rule to three agreeing senders left both changed, and was dropped.

The same runs show a loss from earlier changes since 2a105fa, which was not traced here:

| Mean of 40 | 2a105fa | Before this fix |
|---|---|---|
| Shown once | 20.70 | 20.39 |
| Fused | 1.99 | 2.31 |
| Top-3 events absent, in all 160 epochs | 5 | 7 |

**Test.** `TestAFewRelativesInOneCityDoNotPlaceATown`.
