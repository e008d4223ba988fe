# A ranking for each district

## The problem

A parish could only ask for a rectangle. When 64 did, 35 had an answer after five minutes, and each link carried 389 KB.

## Decisions

| Question | Chosen | Why |
|---|---|---|
| A floor for each district? | No floor: every sum that is not zero is pushed | At the peak, thresholds ran from 1 to 8,577, so some district's floor is always zero. Sums took 230 to 460 bytes a cloudlet, against 220 to 280 without districts. |
| Guards for each district? | The sample stands in, as under a divided guard | A guard's key has no place, and a threshold of a few reports would divide nearly every guard. Not built. |
| What is sampled? | 24 to 96 votes of each known event, and unmatched votes at a stride for each district | One stride for a district would draw all of a giant event that lies in a quiet one. A cloudlet takes an event's stride from its entry, so that costs no bytes. |
| How does a cloudlet know a vote's district? | From a grid of 128 cells a side in the scheme, of 2 KB | Borders can take megabytes. The grid bears only on sampling. |
| An event outside them all? | The district whose cloudlets hear it | A made-up district has no commander. |

## What each change gained

`crest-bench score` on 40 minutes of the state case, seed 11, at 500,000 reports an hour. Bytes are compressed, and of the last three epochs. Learning changed between some rows too, so a point either way means little.

| | True leaders shown once | Catalog | Its update |
|---|---|---|---|
| Dense samples alone (98de2879) | 16% | | |
| Learning judges an event against its own district too | 90.1% | 42 KB | 6.3 to 7.1 KB |
| Changes that no ranking needs wait | 89.5% | 33 KB | 3.8 to 4.3 KB |
| A lead of 42 s in place of 10 | 88.5% | 33 KB | 4.0 to 4.3 KB |

At 5 million an hour the update was 9 to 11 KB before any change waited, so a budget of 12,000 bytes could never have caught up. Hence the cap of a quarter of the smallest budget.
At night 63% of 282 leaders were shown once.

In virtual time, with 1,000 cloudlets, shared lines and a lead of 50 s, every ranking equalled the centralized one:

| 500,000 an hour | Without districts | With them |
|---|---|---|
| First ranking of each later epoch | 1.0 to 4.0 s, with a lead of 10 s | 1.0 to 3.1 s |
| A revision for a slow link | Up to 17 s | Up to 37 s, since what that link teaches has everybody count again |
| The very first ranking | 33 s | 144 s |
| Catalog, for each cloudlet and epoch | 0.8 to 1.3 KB | 4.4 to 6.6 KB from the third epoch |
| Evidence | 0.1 KB | 0.5 KB |

So the goal of 3 KB more was missed, at about 5. [catalog-down.md](catalog-down.md) has what followed.

## Not built

Sending each cloudlet only the entries that its reports could match. An entry takes about 30 bytes, so a directory of all of them would save little. A cloudlet could name its places
and names instead, but a report after the learning cut might then need an entry that it lacks, and the top 25 would wait for that.

## What went wrong

- The first lists of `unresolved` were empty, because leftovers passed over guards that were not divided, which the whole region had weighed against its own threshold.
- Five of 64 cloudlets on 12,000 bytes missed the second epoch. A catalog that came with a note of a ranking was taken for a short message, and sent twice.
- **Districts harmed the top 25 at the peak.** At 5 million an hour, 23.0 of 25 were shown once, against 24.25 without districts. The fringe of a giant event clears its district's bar, and was split off.
  Now only the region's bar can split one of its leaders, which gave 24.25 again, and 83.3% of the districts' leaders. **Still open:** the top 25 then has 36 needless merges and splits an hour,
  against none without districts, and an F1 of 0.946 against 0.961. The likely cause, not traced, is that unmatched fringes become events of their own, take reports, and are merged back.

## A quiet district on a full link

A district of five reports, whose people had all fled to a busy town, had an empty ranking on budgets of 12,000 bytes. A sample that was over its limit lengthened every stride alike, so the busy district's votes crowded out the five.
Now the newest few votes of each district are spared that. How many travels inside the sample's floor, so a hub can still draw the sample again from any votes that include it.

`crest-bench score` on 100 cloudlets of 12,000 bytes in 12 districts, at 500,000 reports an hour, for seeds 7011 and 7012. The limits on samples are the same in each row.

| Room for spared votes | Districts' leaders shown once | In the worst district | Top 25 shown once |
|---|---|---|---|
| None | 74.7%, 71.6% | 32%, 13% | 23.4, 23.6 |
| Half of the limit | 81.3%, 80.8% | 45%, 39% | 23.2, 23.6 |
| **Three quarters** | 83.4%, 82.4% | 51%, 48% | 23.0, 23.6 |

So the goal of 90% is missed on such budgets, and the first seed's top 25 lost two rows in five rankings. Thirty equal events of four reports each do not fit such a sample at all, and their district says `unexamined`.
