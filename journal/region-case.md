# The region case, and its ceiling

## The problem

Grouping was tuned on maps of at most 64 towns, in which nearly every name is unique. Real disasters cover hundreds of counties, where names repeat.
No workload could show what that does, and the scorer had no measure for a row that joins far scenes or for an ID that changes its meaning.

The workload and its measures were written without reading `step/learn`, and before any tuning. [docs/workloads.md](../docs/benchmark.md#workloads) defines both.

## Where 2664c3bb stands

```sh
crest-bench generate peak --case region --seed 1                             # seeds 1 to 4
crest-bench generate lull --case region --seed 1 --phase lull --duration 3h
crest-bench score peak --crest ./crest --by-epoch
```

Every figure counts from the first epoch. `crest rank` reads all reports, so dark districts play no part.

| The peak, one hour | Seed 1 | 2 | 3 | 4 | Goal |
|---|---|---|---|---|---|
| Districts' leaders shown once, of about 1,380 an epoch | 71.8% | 71.6% | 70.3% | 70.5% | 95% |
| Its linked ceiling | 96.0% | 96.2% | 96.0% | 96.2% | |
| The same in the first epoch | 27.6% | 29.2% | 26.9% | 24.2% | |
| Its linked ceiling | 94.0% | 93.8% | 94.1% | 95.4% | |
| The same from the seventh epoch (ceiling 96.6 to 96.9%) | 81.1% | 78.9% | 78.1% | 79.0% | |
| Top 25 shown once | 23.08 | 22.75 | 22.08 | 22.50 | 24 |
| Its linked ceiling | 24.83 | 24.67 | 24.92 | 25.00 | |
| Rows that join far scenes, of 300 in the top 25 | 26 | 28 | 63 | 52 | 0 |
| The same, of about 22,300 in districts | 762 | 792 | 945 | 826 | 0 |
| IDs that turned, in the top 25 | 0 | 0 | 0 | 0 | 0 |
| The same, of about 2,140 in any list | 34 | 30 | 29 | 31 | 0 |
| Needless changes an hour in the top 25 | 42 | 39 | 44 | 34 | 5 |
| Chatter rows in the top 25; in districts | 0; 0.9% | 0; 1.0% | 0; 1.2% | 0; 1.4% | 5% |

| A lull, three hours | Seed 1 | 2 | 3 | 4 | Goal |
|---|---|---|---|---|---|
| Districts' leaders shown once, of about 15 an epoch | 67.9% | 71.5% | 70.3% | 67.6% | 95% |
| Its linked ceiling | 96.1% | 93.4% | 95.6% | 96.2% | |
| Top 25 shown once | 17.03 | 17.17 | 17.67 | 17.03 | 24 |
| Its linked ceiling | 20.53 | 19.97 | 20.19 | 20.11 | |
| Rows that join far scenes, of 900 in the top 25 | 63 | 24 | 23 | 25 | 0 |
| The same, of about 16,600 in districts | 67 | 30 | 26 | 26 | 0 |
| IDs that turned, of about 55 | 2 | 0 | 2 | 1 | 0 |
| Needless changes an hour in the top 25 | 30 | 38 | 36 | 34 | 5 |
| Chatter rows in the top 25; in districts | 4.6; 9.2% | 6.4; 8.5% | 6.8; 8.8% | 7.6; 8.4% | 5% |

So the districts' goal is barely inside the ceiling, and in the first epoch outside it on three seeds. In a lull, 24 of 25 is out of reach: the ceiling is about 20,
probably because the list goes down to events of a few reports, where one that is unlinked decides a place. A lull's first epoch has one or two district leaders, so its share means nothing.

The far rows are real. On seed 1, "Water needed at Queen Towers" also counts collapses at two other Queen Towers, each hundreds of kilometres away.

## Choices

**Which groups the ceiling ranks.** [wrong-joins.md](wrong-joins.md) defines it as the true groups, as far as a pin or a name links them. The first version ranked every such group. That was no ceiling:

| Districts' leaders shown once, over four seeds | Peak | Lull |
|---|---|---|
| 2664c3bb | 70.3 to 71.8% | 67.6 to 71.5% |
| Every linked group gets a row | 87.5 to 88.4% | 52.7 to 70.1% |
| Only each event's largest does (chosen) | 96.0 to 96.2% | 93.4 to 96.2% |

A quiet district has room in its top 10 for a lone report with a nickname, and that row makes its event count as split. A real ranker can leave such a report out, and in a lull 2664c3bb beat that version on three seeds.
For the top 25 the two differ by up to 0.31.

The ceiling is generous. It never confuses neighbours or namesakes, reads through every typing error, gives chatter no row, and knows each event's district.
It is not a strict bound, since it makes no use of a coarse pin or of which cloudlet took a report.

**Where a true event is.** The scorer took the district with most of an event's pins. Here most evacuees send the shelter's pin, so an event that is reported only from afar would be at home in its shelter's district.
The generator now writes true scenes and links to `facts.jsonl`. They are not in `reports.jsonl`, whose importer guesses at columns that look like positions. Workloads without the file are scored by their pins, as before.

**One generator, not a third.** The region reuses the gulf's authors, noise, hard cases and links, with a builder for each district that knows only that district's names.
Three older workloads (a night, a split gulf and a surge in the highlands) were compared before and after, and have the same bytes.
The price is that the region has the gulf's wording, on which the reader was tuned. It tests grouping blind, but not reading.

**Chatter.** With 29 plain new lines of chatter, 1.7% of a lull's top 25 were chatter (seed 1, one hour). Real chatter also uses the words of trouble, as in "my phone is dying", so 19 such lines were added, once, before the runs above.

## What went wrong

`crest-bench simulate` waits for every fault to heal. Given one that lasts for ever, it ran for nine minutes and took 9 GB before it was killed. It now ends such a fault just after the last report.

## Not measured

A whole day was generated (1,485,000 reports, 509 MB) but not ranked: 2664c3bb takes 276 to 292 s of user CPU for the peak hour alone. No region has been run on real processes.
The loss of the leader's site is not in `faults.json`, which names only cloudlets.
