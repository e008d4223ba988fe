# The slowest rankings of many epochs

## The problem

The goal is a p99, and no run had been longer than twelve epochs. A daily epoch cost the simulator 47 CPU seconds and over 500 MB. Two fifths of the time went on reading each report three times:
for its cloudlet, for the judge, and for a cold step.

`crest-bench tail` streams the generator's reports, reads each once, and keeps only the votes. A daily epoch now takes about 30 s, and one at the state's peak 100 to 125. That profile is flat: reading is 23%, learning 19% and matching 18%.
The price is that such a run would not notice a cloudlet that reads otherwise than the centre. The tests still read twice. Seeds run side by side, so each adds a cold start.

## Results

Delay in seconds until a ranking had every healthy cloudlet. The night and the peak have districts, which come in the same step. Every ranking and budget was checked. [The commands](../docs/benchmark.md).

| Case | Commit | Seeds | Epochs | Median | p99 | Worst |
|---|---|---|---|---|---|---|
| Daily | just before acacb3c5 | 1200 to 1224 | 300 | 0.37 | 1.02 | 1.05 |
| Night, no slow links | 21786f7a | 940 to 942 | 300 | 0.69 | 1.05 | 1.59 |
| Night | 21786f7a | 930 to 932 | 300 | 0.99 | 2.20 | 2.36 |
| Peak, no slow links, first three or four epochs | 17ca3f32 | 1000 to 1015 | 49 | 1.46 | | **5.52** |
| The same, up to nine epochs, after the fixes below | 700c684e | 1040 to 1044 | 43 | 0.86 | | **4.07** |
| Peak, first three epochs | 17ca3f32 | 1020 to 1027 | 24 | 2.09 | | 8.54 |
| 400 cloudlets behind an undeclared 512 kbit/s, first two epochs | 700c684e | 970 to 975 | 12 | 4.06 | | 10.12 |
| 400 behind 2 Mbit/s that rain cuts to a quarter, declared and not | 700c684e | 980, 981 | 10 | 4.05 | | 6.74 |

The last two had 500,000 reports an hour. Computing takes no virtual time, and the simulator has no neighbours, claims, calls or photos.

- The daily tail is four pulls, two of them in a first epoch. No other ranking took over 0.45 s.
- At night the slowest wait for a stalled link, or take a revision for a cloudlet that missed the first ranking.
- At the peak many epochs needed revisions. The hub's line was [halved in error](shared-lines.md#falls-in-error) after a burst, and spare pieces overtook needed ones. Both were fixed, beside changes to the rounds.
  What is left is the second count: its exchange took 3.1 s in the eighth epoch of seed 1042.

## What failed

**The peak long had no p99.** 300 epochs need about 20 minutes of 32 cores. A first try of 112 epochs was stopped after eight minutes, and printed nothing, since a seed prints only when it ends. Hence `--stop-after`.

## A healed link

The simulator had given 5 to 12 s for a link that is up for 30 s. On twelve real cloudlets at 21786f7a, with three hubs and epochs of a minute, ten such links counted after 3.8 to 7.3 s.
Up to 4 s of that is the wait for the cloudlet's next probe.

## The peak's p99

With [a second Learn](second-learn.md), commit 6bffba65 ran the first five epochs of seeds 94400 to 94459, without slow links, in 20 minutes of 32 idle cores. Every ranking and budget was checked.
The median of the 300 was 0.79 s, and the p99 3.54. The slowest were 3.54, 3.96 and **10.31 s.** That last was the first epoch of seed 94415, which took a revision with two exchanges; it is not traced. The window never fills in five epochs.
