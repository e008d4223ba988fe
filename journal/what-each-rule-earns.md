# What each rule of learning earns, and what learning costs

## Method

A scratch build put a switch at the top of 78 functions of `step/learn`, each one rule. With each off in turn it ranked 16 worlds: 3 light ones of `gulf`, the 9 other worlds at 3,000 reports an hour, 2 nights, and `gulf` and `evacuated` at 20,000.
For the 42 rules that are a yes or no, it also ran each quick scripted test in which the rule ever says yes, San Diego's among them. Those that no test needed were then tried on heavier worlds and the small scenes.
Conditions inside a function were not switched, and the Haiti and Houston files were only read by a model, with all rules on.

The guess was that a third would earn nothing. Thirty-one changed no figure of any world, but most of those are all that passes some scripted test, or act only on districts at a heavy load.

## The rules that earn most

With all on, the 16 worlds show 21.32 events once, with 8.1 needless changes an hour, and the nights show 69.6% of districts' leaders.

| Off | Shown once | Changes | Where it shows |
|---|---|---|---|
| `pieceTogether` | 21.07 | 8.5 | Light worlds lose 0.75, and districts 4 points |
| `doubtShelterPins` | 21.12 | 9.2 | `evacuated` loses 2.4 |
| `mentioned` | 21.20 | 8.3 | Everywhere a little |
| `partHazards` | 21.22 | 8.6 | Nights lose 0.4 |
| `sendHome`; `takeFringes`; `addRareNames`; `markPeak` | 21.23; 21.30; 21.27; 21.32 | | `evacuated` loses 1.3; 1.0; 0.8; 1.3 |
| `adoptStrays`; its `renames` | 21.33; 21.38 | 9.6; 8.3 | Districts lose 6.5 and 3.2 points, and a small scene 3 of 18 events. Light worlds gain 0.3 |

## Those that no test needed

| Rule | Outcome |
|---|---|
| `oneGround`, `roughlyAt`, `sharesArea`, `oneBuilding` | **Deleted.** No world, scene or test changed. Each predates `pieceTogether` |
| `offItsStreet` | Kept: 0.6 on one seed of `highlands`, and 0.1 on two others |
| `shields` | Kept: 0.3 with far relatives |
| `amongRelatives` | Kept: 2 to 4 points of rows in the wrong town, in made-up exports |
| `isSentFromAllOver` | Kept: 0.7 changes an hour over ten nights |
| `isPatchOf`, `tellOfOneAddress`, `hollow`, `mayBeHouseholds` | Kept, unproved. They are for the daily load or for crowds, and the daily case was not run without them |

`findStamps` may do harm: without it the worlds had 7.4 changes. That is within the noise, and it was not followed up.

## Processor time

All on a loaded machine, so these are CPU-seconds.

| | Before | After | Cause |
|---|---|---|---|
| `Learn` at the state's peak, each of 7 epochs, on two seeds | 8.6 | 6.5 | Talk of the town went through every report for every event, which took 2.3. It now goes by site |
| Looking up typos there, in all counts | 22 | 11 | Each name's set of letters rules out most others unread |
| `crest rank`, daily: finding moves | 9 | Under 1 | The count notes its members, in place of a second pass |

`crest rank` on 2 million reports took 219 CPU-seconds before these and the new reader, and 172 to 189 after, with 1.3 GB. The goal of 8 s on 8 cores allows 64. Reading is 98 of them, counting 27, the file 13, learning 9 and the collector 9.
So even free reading would miss it. Letting the heap grow by 25% of its pointers in place of 80% gave 1.04 GB for 12 more CPU-seconds, and was not kept. Growth with the file's size was not measured.

**Not built: learning only what has changed.** Names, the crowd's density and the share of wrong pins are judged over the whole sample, and a step must be a pure function of it. `Learn` is a tenth of a hub's 60 CPU-seconds, and its profile is now flat.
On 13 machines it was 2% of the leader's time, and revisions that grew the catalog again were 36%.
