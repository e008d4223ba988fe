# A parish's calls among a million

## The problem

[1,000 boards](many-boards.md) had been timed only with tokens for the whole region. In a state most boards are a parish's. With those, the p99 of a page was 3 to 5 s, against a goal of 250 ms. A profile gave three causes:

- A small district's page went through the region's open calls by urgency until it had a hundred of its own. A district with fewer went through all of them, after every decision.
- The districts' counts came from a pass over every row, again and again. That took a tenth of a core, or 30 s of an epoch, which is twice what calls cost a state's leader otherwise.
- Each request hashed the rules to find their gazetteer, in 1.2 ms.

## Options

| Option | Verdict |
|---|---|
| A table by district in the index | Every hub would derive its index again whenever a border or a listed place moved |
| A table by map cell | One more write for each row, at every hub, and a page would merge hundreds of cells |
| All open rows in memory | It grows with the calls |
| **A census in memory: one pass, then each change** | Chosen |

The census has each district's counts, and a *roll* of its rows that are not closed, while those are at most 5,000. A district with more fills a page after scanning a fiftieth of a million. So 64 districts take at most about 25 MB, by estimate.
A page uses the roll only if that is of the very entry that its snapshot has, and else scans as before.

## Figures

`go test ./internal/hub/api -bench Parishes`: a million open calls, 80 more a second, and 1,000 boards of 64 districts that differ a hundredfold. The cores include the boards' own. The machine's load was 50 to 150.

| | Cores | p99, ms | Worst, ms |
|---|---|---|---|
| Before | 1.64, 1.95 | 4,996, 3,109 | 8,945, 7,447 |
| Census, rolls and gazetteer, with the first count begun by the first board | 0.86, 0.85 | 1,846, 1,758 | 4,423, 4,486 |
| The same, counted before the boards come, as a hub now does at its start | 0.74, 0.63 | 31, 41 | 410, 603 |

The first two rows ran alternately. The first includes its own cold start, and was not timed without that.

A first version of the benchmark had districts as strips, some only 150 m wide, so that nearly every point needed the exact borders. There the p99 was 10.5 s before, 4.1 s with the counts alone, and 2.9 s with the rolls and the gazetteer.

**Wrong guess.** That the repeated count was the whole cost. It was the only one that reading the code had shown.
