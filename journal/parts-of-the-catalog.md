# A busy cloudlet gets only its part of the catalog

## The problem

In a region of 1,000 cloudlets the catalog takes 54 KB on a link, and its changes 17 to 25 KB an epoch. Quiet cloudlets are spared both. But a surge turns a quiet cloudlet busy, and it then needed the whole catalog before it could count.
On a budget of 12,000 bytes that is over four epochs of being missing, which breaks the promise that a cloudlet which answers in time counts. Any other busy cloudlet paid for the whole region's changes.

[An earlier count](catalog-down.md#only-the-entries-that-match) had found that a cloudlet needs a tenth of the catalog, and had given up for two reasons. It cannot know what it lacks without a directory of all names, and it meets new events just before the cut.

## Options

| Option | Result |
|---|---|
| Tiles of the map around the cloudlet | Not built. A quarter of the reports name an event elsewhere, and a name matches at any distance once its town is given. The cloudlet could not tell that it had miscounted. |
| A filter of all names, sent down | Not built. Names match with a typo, and by one word, so the filter needs several keys a name. It grows with the region, as the catalog does. |
| The cloudlet counts the votes that its part covers, and sends the others for a stand-in to count | Not built. Every new address is uncovered, so most votes would travel. Floors, samples, censuses and books would each have to be joined from two halves. |
| The cloudlet sends what its votes look up, and the hub checks the part afterwards | Chosen. |

The last needs no directory, since the hub has the catalog and does the checking. Most new names lead to no event, so the answer can leave together with them, and is usually right. When it is not, the cloudlet is asked again.
The rounds, their proof and the cloudlet's counting are unchanged: a part is an ordinary scheme, and only the events' indexes are translated.

The price is that `catalog/touch.go` must mirror every index of the matcher. Four of those depend on events that a report does not match, and a first sketch would have missed each:

- A word stands for a landmark only if no other landmark has it.
- The table of spellings keeps 64 names for each half of a name, so a part could find a typo that the whole does not.
- A distant pin counts if any event at all lies within 50 km of it.
- A census can hold a report for an event that the report no longer matches.

A property test compares a part with the whole on random catalogs.

Labels and censuses go to the cloudlet's disk, where the hub cannot check them. So each question says how many of the cloudlet's messages the hub had heard. If that is too few, the cloudlet drops all that it was asked, and the hub starts again from its book.

## Each design's own gain

`crest-bench simulate --district-k 10`, one run each. Bytes are the rounds' alone, both ways at IP level, for a mean cloudlet in the last epoch under load. For "parts alone", every busy cloudlet was made to take parts.

| | 500 cloudlets, 150 districts, 8 reports an epoch | 200 cloudlets, 60 districts, 83 reports an epoch |
|---|---|---|
| Neither: all busy, whole catalog | 7,037, of which catalog 4,313 | 6,455, of which 2,555 |
| Parts alone | 3,148, of which 890 | 5,644, of which 1,191 |
| Quiet cloudlets alone | 1,189 | 4,700 to 6,200, with a fifth of them turning busy |
| The first epoch: neither; parts; quiet | 13,027; 4,438; 1,543 | 16,275; 8,785; 5,090 |

In the region of 1,000, the 59 busiest cloudlets on parts took 3.8 KB of catalog each an epoch, where the whole took 17 to 25 KB. Their votes take about as little, so they now stay quiet.
Parts so earn their keep in surges, and for cloudlets whose load is far above the region's.

| A surge of 1,400 reports at a quiet cloudlet: 12,000 bytes, 1,200 events | |
|---|---|
| Whole catalog | Missing from the ranking |
| Parts, three minutes or one second before the cut | In the first ranking, within 4 s |
| A vote for an event outside the part, 1 ms before the cut | Counted after 0.9 s in place of 0.3 |

With all 500 cloudlets on parts, three rankings of five took 1.6 to 3.0 s, in place of 1.0 to 1.8, since some link had to be asked again. That is why parts must save 4 KB an epoch to be chosen.

## What the tests found

- A pull for events that the part lacks became an empty request, which means "tell your moves", and the hub took those for a contradiction.
- A cloudlet that dropped its notes just as it turned quiet lost its book, since its stand-in took the notes for told.
- With tied scores on 12,000 bytes, a cloudlet sent 7.5 KB of touches to spare a catalog of about 6 KB, and the fleet sent more than its text. A link now turns to parts only if its window is small beside the update, or if that could not fit.

## What is left

- A new leader cannot use a push that was made under a part, and needs the touches again.
- If the touches take more bytes than the catalog, the cloudlet gets the catalog. One side must learn of the other's names in some form, so a surge of thousands of different names against a large catalog cannot fit a small budget.
- The second Learn asks once, and goes without a cloudlet whose part turns out too small.
- The hub makes each part's update on one core, in a few milliseconds. That would not do for hundreds of cloudlets.
