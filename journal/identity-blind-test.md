# How identity travels to a stranger's workload

## The problem

The gulf and the highlands share one engine and one author, and the learner was tuned on both. So a
second generator, `internal/workload/stranger`, was written from the project's goals and formats alone,
without sight of the learner, the lexicon or the first generator. Its first scores are the honest
estimate for a workload that we have never seen. Both generators are model-written, so they may still
share blind spots.

A cell is true top-25 events shown once, per-report F1, and needless changes an hour, from
`crest-bench score` on an hour of reports. Each is one run; small edits move it by half an event.

| Size | small | mid | flat | big | daily |
|---|---|---|---|---|---|
| Cloudlets | 8 | 40 | 60 | 150 | 400 |
| Reports | 3,000 | 60,000 | 100,000, `--shape flat` | 400,000 | 2,000,000 |

## Blind figures

At commit 504a74e, with the edits to the learner that were then under way. The number is the seed.

| World | small 1 | small 2 | mid 1 | mid 2 | flat 1 | big 1 |
|---|---|---|---|---|---|---|
| template | 22.4, 0.920, 1 | 22.5, 0.954, 5 | 21.9, 0.886, 0 | 23.9, 0.970, 0 | 21.2, 0.882, 1 | 22.8, 0.938, 3 |
| nicknames | 23.8, 0.952, 9 | 23.1, 0.957, 3 | 22.7, 0.949, 4 | 22.7, 0.877, 2 | 22.1, 0.907, 0 | 24.3, 0.961, 0 |
| tags | 23.7, 0.965, 2 | 23.1, 0.965, 4 | 23.1, 0.969, 0 | 22.0, 0.946, 1 | 20.1, 0.885, 1 | 23.8, 0.965, 0 |
| nameless | 19.0, 0.821, 19 | 18.5, 0.821, 7 | 21.3, 0.876, 2 | 22.9, 0.880, 3 | 19.0, 0.774, 2 | 24.0, 0.910, 0 |

The means are 22.2, 0.914 and 2.9, against goals of 24, 0.95 and 1. A true top-3 event was absent in
six of the 24 workloads: four flat ones, and two in which a collapse and a rescue shared a spot.

## Reports as a tester would post them

A script made 356 cases: 3 to 300 events on a grid 300 m or 2 km apart, or with no pins; each event's
pins on one point; 13 wordings, such as "fire at warehouse 7" or the tag `event-12` alone; cloudlets at
the events, near them or with no site. A case passes if all of three rankings have the exact scores and
announce nothing. **177 failed.** The generators had hidden all of these causes:

- On a 300 m grid, each event's neighbours were its background, so only the corners were events.
- Coordinates such as 29.3, -89.9 were taken as a fix 5 km wide.
- A misspelt name outweighed a good pin elsewhere, so Elford School went to Alford School.
- Reports with no known kind and no pin could not form an event.

26 still fail, all with names that differ by one letter. Seven further wordings showed two more limits:
events 300 m apart that all name one street are one event while they are small, and a plain word or a
landmark with no kind and no pin makes no event, because chatter looks the same. The main cases are in
`scenario_test.go`.

## What was changed, and what it gave

| Change | Measured on the tuning seeds |
|---|---|
| Kinds at one spot stay apart if the same cloudlets give each its own nicknames | nicknames mid 2: 22.8, 0.880 to 24.6, 0.965; its top-3 absences went from 10 to 0 |
| A part that was never ranked, and is too light to be, fades instead of merging | With the row above, 5.3 to 3.1 changes an hour over 31 workloads |
| The sample may hold 120 votes a cloudlet, not 40 | highlands big 1: 18.6 to 20.8 shown once |
| Placeholders go down the links, and a name beats a pin on a wide event's ground | With 8% of pins on one point: 21.9, 0.941 to 24.7, 0.988 |
| Many close or like-named pins are an event whatever lies around | gulf big 1 had lost rank 9, between two giants; 23.8 to 24.3 |
| Twins with their own nicknames may share a landmark | template big 1: 22.9, 0.940 to 24.7, 0.963 |
| An event below half the last score gets one name and no updates | No loss of quality, and fewer bytes |

The catalog's bytes a cloudlet an epoch, over the last six epochs of the daily case (seed 1), went from
631 to 447 on gulf and from 933 to 648 on nicknames. Gulf's evidence went from 289 to 313.

## Tried and dropped

- **Catchments** (commit a78e318). Reports with a kind but no place and no name are most of
  the lost recall. They were given to a heavy event near their cloudlet if its nameless pins predicted
  three in four of them. F1 rose from 0.916 to 0.955 on nameless big 1, but fell on all nine gulf and
  highlands workloads, by up to 0.009. The estimate assumes that having no pin and giving no name are
  independent, as they are in the stranger's worlds. People without a pin may well name the place more
  often, and then the guess counts households for a disaster.
- **A sample of 14,000 votes at any size of fleet** gave 22.1 against 22.0, and would more than double
  the evidence that a fleet of 40 sends.
- **Learning a name from two uses, not three,** gave nothing, and cost bytes.
- **Judging every tight group within half a scene** lowered San Diego's F1 from 0.346 to 0.339, where a
  scene is 5 m. The limit is now in metres.

## Seeds and a world that were held out

The reserve world's misses were never read. The middle column has a wider lexicon, and some work on the
learner, that came between; only the step from it to the last is due to the changes above. One fix
followed a first look at this table: tags mid 101 had fallen to 23.0, 0.924, because twins had shared a
tag's word as a name.

| Workload and seed | Blind | At 607f053 | After |
|---|---|---|---|
| reserve big 103 | 23.7, 0.898, 1 | 23.2, 0.914, 3 | 24.0, 0.936, 0 |
| reserve big 104 | 22.6, 0.924, 1 | 24.1, 0.934, 1 | 24.1, 0.938, 2 |
| reserve flat 105 | 21.6, 0.865, 2 | 22.5, 0.890, 1 | 22.2, 0.885, 0 |
| reserve daily 106 | 24.2, 0.946, 2 | 24.0, 0.946, 3 | 23.7, 0.942, 1 |
| reserve mid 101 | 22.1, 0.897, 2 | 22.8, 0.913, 3 | 22.8, 0.915, 3 |
| reserve mid 102 | 21.1, 0.884, 2 | 22.5, 0.920, 2 | 23.8, 0.930, 1 |
| reserve small 101 | 17.8, 0.895, 10 | 17.8, 0.899, 13 | 18.0, 0.898, 9 |
| gulf big 102 | 23.5, 0.960, 1 | 23.8, 0.964, 2 | 24.7, 0.972, 1 |
| gulf daily 107 | 24.0, 0.957, 2 | 24.0, 0.960, 1 | 24.1, 0.961, 1 |
| gulf mid 101 | 23.3, 0.959, 4 | 23.9, 0.962, 2 | 24.2, 0.964, 2 |
| highlands big 102 | 17.8, 0.832, 13 | 21.7, 0.889, 3 | 22.7, 0.909, 1 |
| highlands mid 101 | 20.5, 0.885, 11 | 22.2, 0.917, 9 | 22.1, 0.915, 4 |
| nameless big 102 | 23.2, 0.885, 2 | 23.2, 0.887, 5 | 24.2, 0.902, 1 |
| nameless mid 101 | 19.3, 0.829, 2 | 22.0, 0.852, 4 | 22.2, 0.855, 2 |
| nicknames big 102 | 23.8, 0.960, 2 | 24.1, 0.955, 3 | 24.2, 0.960, 0 |
| nicknames mid 101 | 23.0, 0.944, 1 | 23.2, 0.945, 1 | 23.1, 0.943, 1 |
| tags big 102 | 24.0, 0.966, 1 | 23.2, 0.964, 5 | 24.4, 0.974, 2 |
| tags mid 101 | 23.6, 0.965, 0 | 23.4, 0.963, 2 | 23.8, 0.965, 3 |
| template big 102 | 24.7, 0.974, 1 | 24.7, 0.975, 2 | 24.3, 0.973, 0 |
| template mid 101 | 23.1, 0.961, 6 | 23.2, 0.963, 6 | 23.3, 0.965, 4 |
| Mean | 22.3, 0.919, 3.3 | 23.0, 0.931, 3.6 | 23.3, 0.935, 1.9 |

A true top-3 event was absent only on reserve flat, where the leaders are equal. From 400,000 reports
up, about 24 events are shown once in every world but the highlands. The goals are not met on small or
flat workloads, nor is F1 on the reserve world. On the tuning seeds, what is left is:

- Reports that say nothing of where: 2 to 7% in these worlds.
- Events of one kind under about 250 m apart, and wide floods that overlap, are fused.
- A wide event has a lower recall than a compact one, so near rank 25 it loses its place.
- Most remaining changes are splits that repair a fusion made on early, thin evidence.
