# Hard rules after learning

**The problem.** The generated worlds scored about 92%, yet a model tester found the top 25 wrong in eleven plain stories. In each, odds had outweighed something that should never happen.
So each fix is a rule that is applied to the finished groups, with a property test over random stories in `test/events`. The worlds only show what the rules cost.

The rules are in [two troubles](bugs/bug-flood-hides-in-an-outage.md), [bare reports](bugs/bug-bare-reports-count-for-nothing.md), [persons' names](bugs/bug-surname-is-a-town.md) and [other towns](bugs/bug-event-lives-on-another-town.md).

## Options that were tried

The figures are changes in events shown once, of 25, against 21001be6.

| Rule | First form | What it cost | What was kept |
|---|---|---|---|
| Bare reports | Any eight of one kind at one cloudlet found an event | `evacuated` -2.3, `reserve` -1.3, `highlands` -1.2, `nameless` -0.9. A heavy event has eight bare reports at many cloudlets, and each set took a row | They must be a quarter of that kind's reports there. That mended all but `evacuated` |
| | Leave out crowds that tell of other towns | Still -2.3 and -2.2, in two tries. Linking had rewritten those reports' sites | Count by the site that a report was sent at |
| | Count as bare those that a nickname had already placed | This was the larger cause, and was guessed last | Only loose ones count: -0.1 on that seed |
| | Bare reports are members of their event's group | They diluted every share, so a town's outage lost its position | They add only to the score |
| | An event at the cloudlet takes them all | `nameless` -1.8 and -1.3 | It needs a quarter of the placed reports |
| Two troubles | Any two kinds that the lexicon does not relate | `nicknames` -2.1: a bridge was "road" and "collapse" | At one scene, kinds that are both related to a third may join |
| Other ground | Placed events never merge across 2 km | Families who pin a bridge from home kept a row each, and most reports counted for none | Ground that proves to be hearsay is no ground |

A warning in `unresolved` was not tried for bare reports, since it leaves the scores wrong.

## Scores

`crest-bench score` of 21001be6 ("old", the mean) and of the change, seed by seed. The rules were shaped on seeds 77101 to 77103. Seed 77201, the fourth, was new until the last rule but one, and showed `nameless`'s loss.
The small worlds have 40 cloudlets and 30,000 reports. `flat` has 100,000, and `five` has 5 cloudlets and 3,000. The lull and the night last three hours. The peak is the region at full size, with one seed.

| World | Shown once of 25, old | Change | F1 in %, old | Change | Needless changes an hour, old | Change | Far rows, old | Change |
|---|---|---|---|---|---|---|---|---|
| bulletin | 23.67 | 0, 0, +0.25, 0 | 94.1 | 0, 0, +0.2, 0 | 2 | 0, 0, 0, 0 | 0 | 0, 0, 0, 0 |
| daily | 23.67 | 0 | 94.9 | 0 | 2 | 0 | 9 | 0 |
| evacuated | 21.96 | -0.08, 0, -0.50, -0.17 | 86.2 | +0.4, -0.2, -1.0, -0.1 | 6 | -2, +1, 0, 0 | 0 | 0, 0, +4, 0 |
| five | 22.10 | +0.17, +0.17, 0, -0.41 | 94.5 | +0.2, 0, -0.1, -0.5 | 4 | +1, 0, 0, +1 | 0 | 0, 0, 0, 0 |
| flat | 21.39 | +0.08, -0.25, 0, -0.08 | 92.3 | 0, -0.3, 0, +0.1 | 3 | 0, 0, 0, 0 | 3 | 0, 0, 0, 0 |
| gulf | 24.21 | 0, 0, 0, 0 | 96.1 | 0, 0, 0, 0 | 1 | 0, 0, 0, 0 | 0 | 0, 0, 0, 0 |
| highlands | 22.31 | +0.42, +0.08, -0.09, +0.09 | 91.1 | +0.2, 0, 0, +0.4 | 3 | -1, +2, 0, +2 | 1 | +1, 0, +1, 0 |
| lull | 18.79 | +0.05, -0.08, +0.03, 0 | 86.2 | +0.1, -0.3, +0.1, 0 | 13 | 0, +1, +1, +1 | 8 | 0, +1, -1, 0 |
| nameless | 23.75 | 0, 0, 0, 0 | 93.6 | +0.3, +0.1, +0.3, 0 | 0 | 0, 0, +1, 0 | 0 | 0, 0, 0, 0 |
| namesakes | 23.84 | +0.08, 0, 0, 0 | 95.4 | 0, 0, 0, 0 | 1 | 0, 0, 0, 0 | 0 | 0, 0, 0, 0 |
| nicknames | 24.23 | 0, 0, 0, 0 | 97.7 | 0, 0, 0, 0 | 0 | 0, 0, 0, 0 | 0 | 0, 0, 0, 0 |
| night | 22.37 | +0.42, -0.03, 0, +0.02 | 95.5 | +0.4, 0, 0, 0 | 9 | +1, +1, +1, 0 | 2 | 0, 0, 0, 0 |
| peak | 24.50 | +0.17 | 96.4 | +0.2 | 8 | +2 | 5 | 0 |
| reserve | 24.50 | 0, 0, 0, 0 | 96.7 | 0, 0, 0, +0.1 | 0 | 0, 0, 0, 0 | 0 | 0, 0, 0, 0 |
| tags | 24.69 | 0, 0, 0, 0 | 97.8 | 0, 0, 0, 0 | 0 | 0, 0, 0, 0 | 0 | 0, 0, 0, 0 |
| template | 24.73 | 0, 0, 0, 0 | 98.0 | 0, 0, 0, 0 | 0 | 0, 0, 0, 0 | 0 | 0, 0, 0, 0 |

| Districts | Leaders shown once in %, old | Change | Rows of chatter in %, old | Change | Turned IDs, old | Change |
|---|---|---|---|---|---|---|
| lull | 87.0 | -0.3, -0.2, +0.2, -0.2 | 5.1 | -0.8, -0.8, -0.8, -1.1 | 0 | 0, 0, +1, 0 |
| night | 89.4 | +0.7, -1.5, +0.1, -0.7 | 3.2 | -1.0, -0.7, -1.2, -0.9 | 1 | 0, 0, 0, 0 |
| peak | 90.5 | +0.2 | 0.9 | -0.1 | 6 | 0 |

**The worst runs** are `evacuated`, which lost 0.5 events and a point of F1 on one seed, `five` with 0.4 on another, and the night's districts with 1.5 points. None was traced. No world's mean is worse by a point.
The state's peak was scored once, just before the last two changes, and was level. The time of a step was not measured, since the machine was shared.

## What is left

- The generator does not yet make these stories.

## What the rules broke

A model tester then found twelve faults in the rules. Most are mended: see [pleas' towns](bugs/bug-plea-loses-its-town.md) and [bare reports](bugs/bug-bare-reports-go-elsewhere.md).
Five stayed at first. For each, the choice was to undo its rule or keep it, and the older bug was the worse. They were [mended later](exceptions-to-the-hard-rules.md).

| Mark | What goes wrong | Why the rule stayed |
|---|---|---|
| `later-fire-counts-for-the-last` | While a fire's pins are in the window, a later fire's bare reports count for it | A gap in the pins is no proof that it has ended, and `TestMoreReportsOfAnEventNeverLowerItsScore` requires such reports to join. Without the rule they count for nothing |
| `far-shelter-burns-twice` | "The shelter is on fire" makes a second row at the cloudlet, if the shelter that others pin is elsewhere | Without it, a fire in the cloudlet's own shelter hides in the town's other fire. The hub cannot tell that the pinned reports say "shelter" too |
| `evacuees-bridge-loses-its-id` | A bridge that only evacuees still tell of gets a new ID, with no place or owner | The same reports come from a namesake's witnesses, whose fire was drawn 39 km off with an engine that nobody had sent |
| `one-child-in-many-rows` | People who pin their own homes, and tell of one child at a chain store, get a row each | Without it, households in danger that name one chain share a row, and all but one are hidden. The features do not say whether it is "my child" or "a child" |
| `one-crash-in-several-rows` | A tanker's crash, leak and fire at one spot are three rows | Without it, a second heavy trouble at a building has no row |

The mends were scored against the commit before them, on the four seeds above for the twelve small worlds, and on 77101 for `flat` and the lull. The figures in the tables above did not move, but for `evacuated`'s worst seed, 77103.
That gained 0.33 events and 0.8 points of F1, and lost its four far rows. The peaks and the daily load were not scored again, and no step was timed.
