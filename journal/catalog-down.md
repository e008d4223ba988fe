# Getting the catalog down a thin line

## The problem

Each change of the catalog leaves the hub once for every cloudlet. In the state case the hub's line gives each of 1,000 cloudlets 250 bytes a second, so a kilobyte costs over 4 s.
The first catalog took 8.3 KB, or 28 KB with districts, and had a lead of 22 or 42 s. In virtual time the first ranking came after 32 s, and with districts after 119 to 163 s.
The next two epochs were late too. Each later change took about 5 KB more than without districts, where the goal is 3.

Sorting the entries of real schemes showed where the bytes were (peak load, seed 201). Without districts, 1,145 divided guards were over half of the first catalog.
With them, names were half of every change, and most names are made of words that the cloudlet already holds.

## The ways

| Way | Result |
|---|---|
| Deflate or zstd, with the held scheme as a dictionary | 11 to 15% fewer bytes. Left out. |
| **A coding of its own, which learns from the held scheme** | 47% fewer for a first catalog, and 60% for a change. |
| **A lead that follows the declared line** | The first catalog arrives before the cut. It cost no measurable quality. |
| **No more changes for districts than the line carries in the lead** | It bounds the delay where the lead cannot grow, as in short epochs. |
| One copy for a mesh, handed round | [Built before](shared-lines.md#handing-the-catalog-round). It needs the neighbours' addresses, and would save about 40% of the hub's line. |
| Only the entries that a cloudlet's reports match | Counted, and not built: see below. |
| All three hubs' lines | Not built. A follower would have to send on the leader's budget for that link, and one hub or a dead one would bring the delay back. |
| The quiet cloudlets send their votes, and the hub counts them | Not built. Half of the cloudlets hold 13% of the votes. But photos and moves still need the catalog there, and a new leader would need all those votes again. |

### The coding

Bytes for each cloudlet, on the schemes of five epochs at the peak (seed 201):

| | First | Second | Third | Fourth | Fifth |
|---|---|---|---|---|---|
| Deflate, no districts | 8,287 | 1,885 | 1,359 | 1,410 | 952 |
| Mixed, no districts | 4,960 | 871 | 593 | 562 | 381 |
| Deflate, districts | 28,113 | 10,213 | 6,946 | 5,898 | 5,914 |
| Deflate with a dictionary | 28,112 | 9,352 | 6,256 | 5,210 | 5,229 |
| zstd with a dictionary | 27,883 | 9,014 | 6,032 | 5,000 | 5,055 |
| Mixed, districts | 14,432 | 4,178 | 2,732 | 2,232 | 2,278 |

A general compressor finds repeats, but a change has few that are long. What it has is skew: small gaps between IDs, a header that differs from the old one in a field, a known word in a new name.
An arithmetic coder with mixed contexts turns that into bits. No Go library that lets the caller choose contexts was at hand, so `base/mix` is crest's own, in integers only.
It codes bytes and knows next to nothing of their fields, so a new field costs bits but breaks nothing. The digest of the result guards it, as it did the old form.

A change takes the hub and each cloudlet 7 to 18 ms, or 45 to 75 ms with districts, on a loaded machine. Most of that is learning from the held scheme, which is cut to eight times the change's own size.
The names of generated storms come from short lists, so real ones will gain less.

### The lead

With a declared line, the lead is now 10 s plus the line's time for 5 KB to each cloudlet, and 15 bytes more for each place in a district's ranking. In the state case that was 33 s, or 79 s with districts.
The fear was that events would be found later. `crest-bench score`, at 500,000 reports an hour (seed 202, six epochs):

| Lead | Top 25 shown once | Districts' leaders shown once | F1 of those |
|---|---|---|---|
| 42 s | 24.0 | 89.3% | 0.914 |
| 79 s | 24.2 | 89.3% | 0.915 |
| 120 s, with later changes to learning | 24.0 | 89.3% | 0.949 |

79 s was a wrong guess: it forgot that the line stands idle while Learn samples and computes. At the peak the first ranking still took 13 s. With 104 s it took 3.5 s in virtual time, and districts now have 120.
A long lead has a price that these figures do not show. More reports come after the learning cut, so a second count is likelier and longer. With k = 150 on 100 bytes a second for each cloudlet,
a lead of 120 s in place of 71 turned a first ranking of 15 s into one of 31. So the lead does not grow with k.

A lead that is long only for a first catalog would have needed a learning cut that depends on the ledger's state, which every cloudlet and `crest rank` would have to know. That was not worth it for no gain.

### An undeclared line

No controller can bring 400 first catalogs down 512 kbit/s in less than 29 s, so the lead must allow for it before anything has been measured. A hub could measure its line and amend the rules, but a machine's stall looks like a thin line.
So a fleet without `hub_line` gets the lead of that line, less 10 s: 37 s for 400 cloudlets, and no more than before for about 100. The first ranking went from 32.4 to 8.4 s (seed 910, 500,000 reports an hour).
The fear was second counts on wide lines. [300 daily epochs](the-tail.md) had none, and four pulls. They were not run with the old lead, so the price is not known exactly.

A lead that grows with k was tried again, for k = 150 on 100 bytes a second for each of 20 cloudlets (three seeds). The first catalog alone is 100 s of that line.

| Lead | First ranking | Second |
|---|---|---|
| 71 s, kept | 88 to 121 s | 3, 4 and 25 s |
| 120 s | 29 to 54 s | 23 to 28 s, each with a second count |

### Only the entries that match

At the peak a cloudlet has reports of 28 of the 640 ranked events in the first epoch, and of 80 in the fifth. So an oracle would save nine tenths, far more than any coding.
But each cloudlet meets 10 to 17 more of those events in every epoch, which is three or four after the learning cut. Nearly every cloudlet would then lack an entry at the cut, and fetch it while the top 25 waits.
It also cannot know that it lacks one without a directory of all names, and names are half of the bytes.

## What real machines showed

The state case ran twice on 13 machines, with 1,000 processes, true epochs and a twentieth of the cloudlets faulty. The simulator had shown none of these faults, since its computing is free and its links seldom call again.

| Seen | Cause | Change |
|---|---|---|
| The lead went round the hubs every three minutes, and first rankings took 13 and 19 s | Among 1,000 cloudlets some follower always heard one more | The lead moves at once only for a tenth of the fleet. The second run kept its leader. |
| A leader that took over 44 s before the cut ended its Learn 9 s after it | It had to fetch every sample again | With under two thirds of the fleet's lead left, it makes do with the last catalog. No test covers this. |
| From cold, Learn ended 31 s after the cut | Probably: a cloudlet that called again made Learn start anew, and send another catalog | Learn keeps its draft. With four restarts among 20 cloudlets in virtual time, it had ended 16 s later, and now ends no later. |
| The leader used 200 to 370 CPU seconds an epoch, a third of them in revisions | Each revision grouped the whole sample again for a cloudlet or two | It does not if their unmatched reports are light. Eight revisions of 100 cloudlets took 6.7 s in place of 19. |

A new leader's first ranking also waited for the districts' samples, which only say what is `unresolved`: 12.7 s on 60 real cloudlets. Without them it took 4.9 s, in epochs twice as long.

## A budget of 12,000 bytes

The uplink was the limit, not the catalog. Each of three samples could take a third of the budget. With 60 such cloudlets at 5,000 reports an hour each, 5 to 11 were missing from every ranking, and the backlog never ended.
Halving every limit left 4 missing. With half for the uniform sample and a sixth for the others, the first two epochs were complete after 6 s and later ones after 0.7 s. The six districts then filled 51 of their 60 places.
The same shares on every budget seemed to cost the top 25 nearly one event (23.2 against 24.0, though learning had changed too), so they apply only under about 36,000 bytes.

## Results

In virtual time, with every ranking checked. These are single runs of a few epochs, and give no p99. Delays are until every healthy cloudlet is counted, and the districts come in the same step.

| Case | First epoch | Later epochs |
|---|---|---|
| Peak, 1,000 cloudlets, no districts (seed 201) | 4.4 s; it was 32 | 1.4 to 2.3 s |
| Peak with districts, lead 104 s (seed 211) | 3.5 s; at a tenth of the load it was 163 | 3.1 s |
| Peak with districts, lead 79 s (seed 201) | 13.7 s | 1.4 to 2.6 s |
| Night with districts, twelve epochs | 1.0 s | Median 1.0 s, worst 3.1 |
| 200 cloudlets and 64 districts on a fifth of the line; the leader dies at the cut | 5.9 s | 3.3 and 4.3 s; 17 and 28 s with the slow links |
| 200 cloudlets, 13 districts, flat scores | 1.0 s | 1.1 to 1.2 s |
| 100 cloudlets, two of them up for 30 s in ten minutes | 1.4 s | 1.0 to 1.3 s; each counted 5 to 12 s after its link came up |
| 400 cloudlets on 512 kbit/s, declared | 0.4 s | 0.4 s |
| The same, undeclared | **43 s** | 2.2 s |

At the peak a cloudlet's ranking takes 6.7 to 7.3 KB an epoch with districts, and 2.3 to 2.8 without. So they cost **4.3 KB more, where the goal is 3**. The catalog is 2.1 KB of that, evidence 0.7, and questions 0.4.

`crest-bench compare` on a fifth of the state case without districts (seed 217, 300,000 reports an hour, two measured epochs replayed 60 times). The rivals get their catalog for free.

| | Median, s | Worst | IP bytes of a cloudlet and epoch |
|---|---|---|---|
| crest | 1.15 | 1.44 | 3,583 |
| Textbook TPUT | 6.67 | 7.81 | 3,563 |
| All counts at the cut | 1.58 | 2.57 | 1,869 |
| All counts, mostly ahead | 1.04 | 1.09 | 1,711 |
| The text | 1.07 | 3.48 | 5,318 |

## What is left

- A revision that lacks room on a link starts again every second, and computes its step up to that point each time.
- Each question after a ranking lists the 640 ranked events again, which a difference would shorten.

## The cost falls as the catalog settles

The 4.3 KB above is of a storm's first epochs. Here are IP bytes for a mean cloudlet, in virtual time, on 1,000 cloudlets at 500,000 reports an hour (seed 7003):

| Epoch | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|
| With districts | 6,600 | 5,719 | 6,381 | 4,609 | 4,238 |
| Without | 2,434 | 1,970 | 2,220 | 1,959 | 1,978 |

So the goal of 3 KB more is met from the fifth epoch at this load. The peak was not run so long. In the sixth epoch, new events were 45% of the catalog's change, names 21%, headers 12% and shapes 11%.
Two ways to send less were tried, and neither was kept, since each buys few bytes with right events:

| | The change, mean of epochs 4 to 6 | Districts' leaders shown once |
|---|---|---|
| As it is | 1,971 | 91.0% |
| No spare bytes for changes that can wait | 1,758 | 90.7% |
| A change under a sixth of the score can wait, and not a twelfth | 1,870 | 90.8% |
