# Wrong joins at light loads

## The problem

At night about 21 of 25 events are shown once. [Fitted joins](fitted-joins.md) joined more and fused real events. So this time the misses were sorted first.

The worlds here were tuned on: 14 light ones of 5 or 40 cloudlets, 14 nights, and 8 other worlds at 2,000 reports an hour. Cells are events shown once, of 25.
At night 1.8 events were fused, 1.8 absent, 0.3 split and 0.1 mostly unranked. Of the fused, half were neighbours of one kind, a quarter two troubles at one spot, and a seventh namesakes.

## The ceiling

A scratch build gave learning some of the truth.

| Learning knows | Light | Night | Others |
|---|---|---|---|
| Nothing | 20.30 | 21.11 | 21.07 |
| Which reports of a group are a neighbour's | 20.64 | 21.88 | |
| Which are another trouble's, at the same spot | 20.72 | 21.57 | |
| Which are a namesake's | 20.48 | 21.20 | |
| Every wrong join, but no missing one | 22.00 | 22.56 | 22.33 |

On eight of each, the true groups gave 24.0 at night. True groups *as far as a pin or a name links them* gave 22.7, and that is generous, since it never confuses neighbours.
So nearly all that can be gained is in undoing joins, and 24 is out of reach.

Missed reports of the top 25, by their weight in their event: a quarter give no name or position, two fifths no position and a name that is in another group, and over a quarter a pin elsewhere.
Under a twentieth have a wrong kind, so the reader is not the limit here.

## What each change gained

Each report in a group was tabled by its kind, place and name beside the group's, with how often it was another event's. Each class that was often wrong was then taken out of its groups.

| Rule | Light | Night | Others |
|---|---|---|---|
| **Sites that share no name part** (`neighbours.go`) | +0.08 | +0.17 | +0.10 |
| **A blocked road, a tree or the like brings no need with it** | +0.15 | +0.20 | +0.02 |
| **Strangers on one exact point make it a placeholder** | +0.23 | +0.05 | 0 |
| All three, with three senders needed for the last (f846cb5a) | 20.71 | 21.46 | 21.19 |

The second rule also ended all three absences of a top-3 event. It suits the generator, which likes to put the sick at a blocked road. But it errs safely: "Road blocked" had hidden "out of insulin".
On six new seeds each, the three gained less: 0.32 at 40 cloudlets, 0.23 at 5, and **0.04 at night**. No heavier world moved by over 0.1 there. Of those that were tuned on, `nameless` lost 0.25.

| Tried and dropped | Light | Night | Others | |
|---|---|---|---|---|
| Part every building's name that no pin of the group gives | -0.19 | -0.38 | +0.13 | Many are the event's other names |
| Part every nickname that no pin gives | -0.02 | -0.15 | +0.20 | |
| Part every guessed kind that differs | -0.17 | -0.01 | +0.02 | |
| Part every other house | +0.09 | 0 | +0.04 | A flood is meant to take in its houses |
| Five reports, not twelve, make the talk of a town | -0.02 | -0.02 | -0.02 | |
| A placeless report joins its town's only such event | -0.16 | +0.14 | -0.55 | Districts gain 4 points, but it fuses |
| It gets no row instead (05feab85, reverted) | +0.01 | -0.01 | -0.03 | Districts gain 3 points. One such report in ten is a trouble of its own |
| Nor does a pinned one | +0.09 | +0.03 | -0.22 | Districts reach 80%. Half of the nameless ones are troubles of their own |

The guess was that parting neighbours would gain most of its 0.8. It gained a fifth of that, and none of ten other settings of its limits did better by over 0.05.

## On new seeds

At c65cfd64, which also has the reader's newest weights. Nothing was tuned on these seeds. A world has 20,000 reports an hour and one seed, unless it says otherwise.
The ceiling in brackets is the linked one above.

| World | Shown once (goal 24) | F1 (0.95) | Changes an hour (1) | Most misses are |
|---|---|---|---|---|
| Daily, 35 minutes | 24.43 | 0.970, of 0.98 | 1.7 | Fused and absent alike |
| State, 30 minutes | 24.67 | 0.965 | 24 | Absent |
| Night, 6 seeds | 21.35 (22.25) | 0.942 (0.957) | 20 (12) | Absent |
| 2,000 an hour, 6 seeds | 21.06 (22.56) | 0.933 (0.954) | 7.3 (5) | Absent, then fused |
| 5 cloudlets, 1,500 an hour, 6 seeds | 20.50 (22.25) | 0.926 (0.953) | 8.3 (6) | The same |
| Far relatives, 100,000, 2 seeds | 23.62 | 0.946 | 4 | Absent |
| Flat, 100,000 | 22.33 | 0.927 | 1 | Absent |
| gulf, 2 seeds | 24.08 | 0.966 | 2.5 | Absent |
| highlands | 23.83 | 0.929 | 2 | Absent |
| bulletin | 22.50 | 0.926 | 3 | Fused |
| evacuated | 19.00 | 0.866 | 12 | Fused |
| nameless | 23.67 | 0.947 | 1 | Absent |
| namesakes | 24.17 | 0.964 | 0 | Absent |
| nicknames | 24.67 | 0.983 | 0 | Absent |
| reserve | 23.92 | 0.964 | 2 | Absent |
| tags | 22.25 | 0.940 | 1 | Fused |
| template | 24.67 | 0.987 | 1 | Absent |

| Other goals | Goal | Measured |
|---|---|---|
| A true top-3 event is absent | Never | Never, in those 34 workloads |
| Districts' leaders: state; night | 90% | 89.8%; 74% (77%) |
| Night's events of five phones | 95% | 89% (92.5%) |
| Night's rows of chatter | 10% | 0.9% |
| Shared with a cold step, 32 storms with faults | 24 | 23.97 on average. Seven storms share 22 or 23 |
| Small, freely worded scenes | 90% | 72 of 75 in the tests' own. 45 of 45 in four new ones, which a model wrote after reading the rules, so they are no sealed set |
| [Real rows](real-files-by-eye.md) in the wrong town | 5% | None of 50, and one wrong title |

## Why each goal is missed

- **Shown once and F1.** About 3% of reports give no name or position, and at a light load more give a name that no pin has yet. The last ranks are near ties, so those reports decide them.
  In `tags` and `bulletin`, the fused rows that were read are a trouble that the lexicon lacks, at another's spot. In `evacuated` light events go with a heavy one; why was not traced.
- **Districts at night.** The usual miss is a second row of one report. Only withholding such rows meets the goal, and that hides real troubles. At the peak most misses are absent, which is still not traced.
- **Changes.** At night most are right merges of those rows. The state's were traced under the reader's earlier weights, when they were 38 an hour: over half were of two giant events whose trouble the lexicon lacks, and which are read as five kinds.
- **The cold step.** The catalog keeps names and shapes whose evidence has left the window, and changes only on clear evidence. That is the likely cause; the seven storms were not traced.

`thin-event-among-households` and `lone-namesakes-are-hearsay` had no new attempt. Their entries show why the reports cannot decide them.
