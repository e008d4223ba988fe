# Needless merges and splits

## The problem

The goal is one needless change of an ID an hour in the top 25. Light loads had gone from 5 to about 20, and districts brought 36 at the state's peak, against none without them.

## Method

A scratch harness gave `Learn` each sampled report's true event, only to print, for each announcement, whose reports the two events had and how they were grouped.
Figures are means of `crest-bench score`'s measures over 9 light worlds (`gulf`, 1,500 to 4,000 reports an hour), 9 others (each other world, 3,000 an hour), 8 nights,
and states of 8, 32 and 64 districts. A neutral edit moves a mean by about 0.1 event and 0.5 changes, and a single world by five times that. These seeds were tuned on.

## Causes

1. **Districts biased the sample.** An unmatched report in a quiet district is drawn ten to a hundred times as often as a heavy event's own. Learning counts reports. So a giant's strays
   outnumbered it: "Hoggate" was judged to be no name of the road that it named, which made more strays, and the misread ones got an ID. One such ID grew to a third of the event before it was merged back.
   The earlier guess, that fringes become events, was right, but it had missed why.
2. **Every merge is now announced,** also of an event that no ranking showed, since a search can show any ID. At a light load the catalog held three times as many events as the ranking, nearly all of one report.
   That was the rise from 5.
3. **Two mechanisms told of small moves.** `announceShifts` dated from before cloudlets counted moves. One new event took a report from each of three others, and made three splits.
4. **A district's light event had a whole state's reach,** because a quarter of its reports came from afar. It then took every unpinned report with a word of its corner, or its street's name.

## What each change gained

| Change | Where | Changes an hour | Shown once |
|---|---|---|---|
| Before | 8 districts | 18.0 | 91.0% of leaders |
| Strays thinned to their event's rate (`level.go`), without the next row | The same | 10.5 | |
| Fringes given to their event (`fringe.go`), without the row above | The same | 7.5 | |
| Both | The same | 4.5 | 91.2% |
| Fringes alone, in their final form | `evacuated` | 22 to 17 | 19.4 to 20.4 |
| A lone report gets an ID only if it would be ranked | Light | 19.6 to 12.8 | 21.20 to 21.17 |
| No `announceShifts` | Light | 16.2 to 14.4 | No change |
| A small part that no ranking shows is left to fade | Light | 12.3 to 7.8 | No change |
| Strays are adopted by the crowd of their own town, not of the whole sample | Others | 6.9 to 5.3 | 21.06 to 21.38 |
| A default point that three far cloudlets share is no pin | Night | 21.8 to 21.0 | No change |
| A part of a name, or a recurring one, does not reach other towns (`Reach.Local`) | 32 districts | No change | 87.3% to 91.6% |
| Whether a name recurs is judged by weight, not by count | The same | No change | 91.6% to 92.1% |

The first four rows were measured with a wider reach, which was dropped.

## On new seeds

The reader was replaced meanwhile, so these compare whole programs. Cells are changes an hour, and events shown once of 25.

| World | At the start (66f3f75f) | Now |
|---|---|---|
| 5 cloudlets, 1,500 an hour, 4 seeds | 27.8, 20.5 | 12.5, 20.4 |
| Night, 4 seeds | 20.0, 21.6; 71% of districts' leaders | 18.0, 21.5; 74% |
| 60 cloudlets with far relatives, 2 seeds | Not run | 4.0, 23.0 |
| The state's peak, 35 minutes, 1 seed | Not run; 36 and 83% on an earlier seed | 29.1, 23.7; 88.6% |
| The same, after the fix below, so no longer a new seed | | 12.0, 24.1; 88.6% |

The new seed showed a hole. Strays were not thinned where the event's name recurs, and that is just where its home pins match nothing. They became a second event as wide as the town.
They are now thinned within the event's town. What is left at the peak is mostly patches of wide events, and one such ring of home pins. Of the districts' misses, most are now absent, not fused: the likely cause, not traced, is new events that wait for room on the links.

## Tried and dropped

| Idea | Result |
|---|---|
| One reach for all events, as wide as the crowd's | District leaders fell from 91.3% to 88.9%: light events took their namesakes' reports |
| Treating a night as a small scene, since each town is one | 22.2 changes became 29.4. The guesses of small scenes are merged back later |
| `Reach.Local` for every event | `evacuated` fell from 20.4 to 18.8 |
| A lone nickname waits as `unresolved` while its town has a heavier event of its kind | 1 to 2 points of districts' leaders at night, and no fewer changes. It hides a row, so it was left out |
| No merge of a lone report that only a district shows | 17.6 changes became 13.2 at night, and districts' leaders fell from 72% to 69% |
| A fringe with a precise pin elsewhere, whatever the crowd | It took a second house fire and a namesake store in scripted scenes. A pin is now doubted only where this crowd's pins are seen to be wrong |
| Dropping far towns from an event's names; shifting the odds of joining pieces by a nat | Nothing |

## Why the goal is missed

At night the last ranked events have two or three reports, and every lone report has a row in its district. Of the merges there, about two thirds were right: a report said "fire at Skeetertail",
and only a later one showed which fire that is. The only way to avoid the merge is to keep the first report off the board. For the same reason a quiet district shows its leader "twice": the commonest extra row
is one nameless report with its sender's home pin, which nothing tells from a second trouble.
