# Identity is local

[Linking](linking.md) has since replaced how a report without witnesses finds its neighbourhood, and the joining of neighbourhoods by their names.

## The problem

One `Learn` grouped the whole fleet's sample, and a name linked across any distance. In the [region case](region-case.md), 2664c3bb shows 70 to 72% of districts' leaders once, against a linked ceiling of 96%.
Sorting the misses by report showed four causes:

- Names were counted over the whole map, so a common name was no event's, and a heavy namesake took a light one's reports.
- A listed town with a namesake had no position, so it was no town, and a report from afar could not say where it meant.
- With 300 districts, each one's sample was capped at 133 unmatched votes.
- With `hub_line`, the room for the catalog went to lone reports in empty districts, before other districts' leaders.

## The design

Each report goes to a neighbourhood, and each of those is grouped by the old rules, in parallel. Neighbourhoods link cloudlets' sites, the nearest first, up to 40 km across.
Overlapping tiles were not built: each tile has its own statistics, so the result would depend on the edges. Pins that chain across an edge go to one side.

A report without witnesses goes where most reports like it would come from, and counts there as a local report without a pin. In matching, a name that other neighbourhoods use is `Shared`, and needs the event's town from afar.
An entry keeps its `Height`, and follows no group to other ground or, while it wanes, to another trouble.

## Each change's gain

Cells are districts' leaders shown once, on worlds that were tuned on.

| Change | World | Before | After |
|---|---|---|---|
| Neighbourhoods alone | 40 districts | 86.4% | 83.2% |
| The same, with "a small sample" judged by the region | Nights | 76.5% | 78.6% |
| Neighbourhoods, shared names, towns with namesakes, and 625 strays a district | 100 districts | 79.3% | 82.8% |
| No row for the strays of a far heavier event | 40 districts; nights | 83.6%; 79.5% | 88.5%; 83.2% |
| A listed town is no event's name among many reports | 100 districts | 82.7% | 83.1% |
| The line's room goes by gain for each byte | The peak's first half hour | 56.1% | 76.0% |
| The first catalog reserves what the top 25 take, and not 5 KB | Its first epoch | 40% | 57% |

`Height` took districts' turned IDs from 24.5 to 19 in half a day of 30 districts, and the rule on listed towns to 14.

## What failed

- **Locality alone made things worse.** Each town became a "small scene", whose rules guess freely, and could not measure how often pins are wrong. Both are now judged over a region. At full size with `hub_line` it first scored 56% against 60%, since more entries competed for the same room.
- **Widths of 15, 30, 60 and 120 km** scored within a point of 40 in the region. But cutting an evacuated pair of towns cost up to six events of 25. Joining neighbourhoods by their flows of pins did nothing, since those who pin are those who stayed. Joining them by the names that both hear worked.
- **A neighbourhood of its own for ground far from any cloudlet** took a city of relatives for a town.
- **No gain:** learning flows from reports that names had placed, trusting only a report's first name, sharing a storm's hashtags over the region, and giving light entries all their names.
- **The first version lost events.** An entry was dropped if it took under a third of its group, and a shared name kept its far reports out. Small scripted scenes showed that, and copies at shelters, where the generated worlds' means had shown nothing. The fix raised far rows in districts from 39 to 70 in the peak's first half hour.

## On new seeds

The peak, seeds 1 to 4, for an hour. The new figures include that day's changes to the reader.

| | 2664c3bb | Now | Goal |
|---|---|---|---|
| Districts' leaders shown once | 70.3 to 71.8% | 82.5 to 83.9% | 95% |
| The same in the first epoch | 24 to 29% | 57 to 62% | 95% |
| Top 25 shown once | 22.1 to 23.1 | 23.4 to 24.4 | 24 |
| Far rows in the top 25, of 300 | 26 to 63 | 4 to 21 | 0 |
| Far rows in districts | 762 to 945 | 216 to 271 | 0 |
| Turned IDs in districts | 29 to 34 | 4 to 16 | 0 |
| Needless changes an hour | 34 to 44 | 4 to 10 | 5 |

Fifteen older worlds, with seeds 75001 to 75004, show 21.96 events once against 21.89. The worst seeds lose 0.8 (`flat`, a light hour) and 0.7 (`template`), and the worst mean 0.25 (`bulletin`). Those losses are not traced.
Eight regions as one fleet show 84.2% of their leaders, and 87.5% apart. The groups are independent, by a property test. The sample's stride and the top 25's bar are not, which is the likely cause.

## Why the goals are missed

- **The first epoch.** The line has room for 6.8 KB, and the needed entries take 16 to 23. Without that limit it shows 72%, since learning sees only three fifths of the epoch. Cloudlets must get only their own part of the catalog.
- **Later.** About a tenth of a light leader's linkable reports are lost. The largest class is sent from a shelter with a nickname or a typo, or with a name and a town that both have namesakes.

## Rules turned off

Twenty-one passes were each turned off on one seed of four worlds. With all on, they show 19.77 events once and 83.9% of districts' leaders.

| Off | Shown once | Districts |
|---|---|---|
| `adoptStrays`; `pieceTogether` | 19.73; 19.58 | 78.3%; 79.6% |
| `dropStrays`; `takeFringes` | 19.79; 19.65 | 81.0%; 81.8% |
| `sendHome`; `tellsFromAfar` | 19.60; 19.64 | 83.9% |
| `findStamps`; `findListedTowns`; `groupByDistrict` | 19.88; 19.83; 19.77 | 84.2 to 84.4% |

The other twelve changed nothing there. None was deleted, since the scripted tests were not run without them. `farFromListedTown`, `isCommonerAfar`, `fled` and `areToldInTwoTowns` overlap most with the new code.

**Not built:** learning only the neighbourhoods that changed. Every vote's value changes each epoch, so only a revision could skip any.
