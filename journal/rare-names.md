# Recall where identity is hard

## The problem

Two worlds were added to the strangers' generator. In `evacuated`, nine reporters in ten write from any shelter, by 30 nicknames
an event. In `namesakes`, events share names across towns, and neighbours 800 m apart mention each other. Sorting the reports that ranked
events lost on `evacuated` gave 12% with a nickname used ten times or more and never learnt, 5% in a fragment of the same event,
and 4% that say nothing of where. On `nameless`, those last were 10%. No other class reached 3% but words that several events use.

Figures are means of `crest-bench score`, one run each, as events shown once, F1 and needless changes an hour. The tuning set is 17 to 23
workloads of eight worlds, from 6,000 to 400,000 reports. Small edits move a single workload by half an event.

## Each change by itself

| Change | Where it acts | Before | After | F1 of the whole set |
|---|---|---|---|---|
| Clues add up, in place of the first rule winning | `namesakes`, 4 workloads | 21.9, 0.913 | 22.8, 0.938 | 0.919 to 0.921 |
| A second sample, 8 times as dense | `evacuated`, 4 | 18.6, 0.792 | 19.5, 0.830 | 0.905 to 0.914 |
| A report of only a kind goes to the event that is the talk of its cloudlet | `nameless`, 2 | 23.5, 0.896 | 23.5, 0.923 | 0.905 to 0.909 |
| Any phrase with a landmark's own word | `evacuated`, 4 | 18.6, 0.792 | 18.8, 0.792 | No change |
| With the second sample: pins at shelters found no namesake, and the row above | `evacuated`, 4 | 19.5, 0.830, 13.0 | 20.6, 0.861, 7.8 | |
| Then one voucher is enough for a name, and a name on a tenth of a group sends it home | `evacuated`, 4 | 20.6, 0.861, 7.8 | 20.7, 0.868, 6.8 | 0.926, with all |
| Then no rare names for wide events, nor a plain word that a rival uses | `gulf` and `highlands`, mid | 23.0, 0.928 | 23.4, 0.941 | 0.928 |

The first try at the shelters asked that the pins lie at the cloudlet, and gained 0.009. Most fragments came from coarse fixes
that state no accuracy, 450 m away. What tells them from a namesake is that both groups have few pins for their size.

## The second sample

It covers reports with a phrase that their event does not go by, matched or not. Unmatched ones alone cannot teach a name: they show
that it is wanted, and only a matched one shows whose it is. It is drawn under the last catalog, which cloudlets hold, so it costs no
download and survives a dropout. It is asked once, ahead of the cut, and only with a lead of 8 s.

At first it was always taken, up to 40,000 votes. On the daily case that took all evidence to about 650 bytes a cloudlet, cost a tenth
of the hub's time, and alone it gained 0.002 or less outside `evacuated`. So it is now that large only when under a third of reports have a precise pin.
Otherwise it is small or not taken, and the same rule learns names from the uniform sample.

## Tried and dropped

| Change | Result |
|---|---|
| A whole name with no kind outweighs a pin elsewhere | F1 0.9259 to 0.9260 |
| A pin with no kind counts in a scene, and discs reach a fifth farther | 0.9259 to 0.9254: `gulf` gains what `evacuated` loses |
| Those, and a report's lesser kinds may be related ones | 0.9048 to 0.9038 |
| A stricter test for a name (4 to 1 against rivals, 12 times as common) | `evacuated` 0.845 to 0.843 |
| The second sample in a cluster's first epoch too | No gain |

## On seeds that nothing was tuned on

Seed 11, an hour of 200,000 reports at 100 cloudlets. The last column has the learner of [one-likelihood.md](one-likelihood.md),
the smaller second sample and later changes to the reader. On `reserve` the smaller sample made no difference.

| World | First rule wins | All the changes above | With the new learner |
|---|---|---|---|
| `evacuated` | 16.8, 0.753, 30 | 20.4, 0.855, 10 | 21.6, 0.870, 5 |
| `namesakes` | 21.1, 0.892, 1 | 22.5, 0.926, 4 | 23.3, 0.932, 2 |
| `nameless` | 23.5, 0.900, 0 | 23.1, 0.926, 0 | 21.6, 0.905, 2 |
| `nicknames` | 24.4, 0.972, 0 | 24.7, 0.980, 0 | 24.2, 0.977, 1 |
| `gulf` | 24.8, 0.971, 0 | 24.8, 0.970, 0 | 24.6, 0.962, 0 |
| `highlands` | 23.5, 0.911, 3 | 22.7, 0.905, 3 | 21.2, 0.873, 10 |
| `template` | 24.5, 0.975, 1 | 24.1, 0.975, 0 | 23.8, 0.971, 1 |
| `tags` | 22.9, 0.956, 2 | 22.9, 0.956, 2 | 24.5, 0.971, 2 |
| `bulletin` | 22.1, 0.910, 3 | 21.8, 0.908, 8 | 21.9, 0.904, 10 |
| `reserve` | 24.3, 0.945, 3 | 24.1, 0.952, 2 | 21.2, 0.932, 7 |
| Mean | 22.8, 0.918, 4.3 | 23.1, 0.935, 2.9 | 22.8, 0.930, 4.0 |

## What is left

Measured before the learner's change, as shares of the ranked events' reports. On the daily case, 1.2% give no place and no telling
name, so no method passes an F1 of about 0.99; crest had 0.949 before these changes, 0.954 after them and 0.936 with the new learner. The rest is spread thin: pins outside the shape (1.0%), a wrong stance
(0.7%), a name with a pin elsewhere (0.6%), a wrong kind (0.6%) and unlearnt names (0.7%). On `nameless` 5% still say nothing, and on `evacuated` 4.5%,
which bounds F1 at about 0.975. There, 6% still use an unlearnt nickname. On `bulletin`, 6% are read with a wrong stance.

A report that names two neighbours tends to go to the heavier, which is 3% of `namesakes`. The subject is nearly always named first, but
a report's phrases are sorted by promise, and lose that order. Counting reports of only a kind favours events that are alone in their town, and
cost `nameless` 0.4 events shown once on one seed as it raised F1.
