# Mentions, evacuees, guessed kinds, and what each rule earns

## Method

A scratch harness kept each workload's features and folded the real steps over them, so that a variant took about a minute on 30 to 50 workloads:
ten worlds at 1,500, 8,000 and 40,000 to 60,000 reports an hour, flat and pinless ones, and 20 small scenes. It sorted every lost report by kind, pin and names.
A cell is events shown once, and F1. Neutral edits move a mean by about 0.1. The reader was retrained twice meanwhile, and splits came to need two reviews, so rows compare only within themselves.

## What each change gains

| Problem | Change | Where | Before | After |
|---|---|---|---|---|
| Phrases were sorted by promise, so "Birch Market, not far from Alder Market" went to the heavier | The subject comes first | `namesakes`, 4 | 23.50, 0.944 | 23.52, 0.946 |
| | A later name adds no odds for another event | | | 23.65, 0.947 |
| | No event takes another's name, and a mention marks no place | | | 23.83, 0.952 |
| The worse fixes of people in a shelter made events beside it, which then took unpinned reports by name | They are unpinned where more of their kind are inside | `evacuated`, 2 | 20.4, 0.847 | 21.9, 0.884 |
| A rare lower-case nickname was refused if any rival used it | The rule is deleted | The same | 21.8, 0.882 | 21.9, 0.886 |
| "Hawby annex" went home to whichever event had a pin with "annex" | The word must be mostly one event's | 10 scripted evacuations | F1 0.852 | 0.903 |
| An unpinned name made a group in each town | One group, if most people have fled | `evacuated`, 2 | 21.1 | 21.6 |
| A swinging crane was read as a collapse, a boat or a road, and took three rows | A guessed kind yields to a name, and keeps no groups apart | One `bulletin` | 22.3, 0.902 | 23.6, 0.934 |
| Unread trouble at a scene was kept out as chatter, which the reader now does | It counts by its pin | 5 worlds | 23.3, 0.938 | 23.5, 0.943 |
| The people around each landmark of a heavy, wide event had a bell and a row of their own | A loose patch on its ground is part of it | One daily seed | 20.8, 0.912 | 23.9, 0.951 |

In the scripted case, the lighter neighbour kept 67 of 80 reports, and keeps all. On San Diego and Chicago, categories and descriptions no longer title or name an event:
where nearly all reports are tagged and a third give an address, only an address, a listed place or a building does. Capitals and spread could not tell "Monday Street Sweeping" from a district.

A test failed once under load, and the cause was real. A need and a fire that only chose the same landmark on the form were one building's incident if an epoch ended after the first fire report.

## Tried and dropped

| Idea | Result |
|---|---|
| Calling any kind that rests on a hint a guess | 22.28 to 21.95: such kinds are mostly right, and events at one spot fused |
| A guessed kind that yields to a pin alone | 17.3 on flat scores, against 18.0 |
| Dropping mentions from the sample altogether | Best on `namesakes`, but F1 0.002 lower elsewhere |
| Giving a group every use of a name that is pinned only there, in place of `sendHome` | 22.0 to 20.9 on `evacuated` |
| Letting other scenes part kinds that the lexicon relates | 0.3 better at 8,000 to 60,000 an hour, 0.4 worse on flat scores |
| The gazetteer as the owner of a mentioned name; wider discs; a stricter mark on recurring names; talk of the town at 60% | No gain |
| In small scenes, guessing a home for a name that two reports agree on | 78% against 76% on five scenes, but it fused two fires in others |

## What each rule earns

About 45 rules were turned off, singly or a few at a time. The guess was that many earned nothing. Most do nothing on ordinary worlds, but earn on one sort of input:

| Without | Loses |
|---|---|
| Districts among unpinned names | 1.1 events with no pins |
| The mark on recurring names; the test for borrowed names; that for words said of other landmarks | 1.2, 1.1 and 0.5 on flat scores |
| Sending evacuees home | 1.5 on `evacuated` |
| One word of a landmark | 0.35 at 8,000 an hour |
| Nicknames across kinds | 0.1 to 0.3 at 8,000 an hour |
| Hearsay about one address (with three others) | 0.7, and a phantom in each epoch of a daily case |
| Talk of the town; rare names | 0.006 and 0.003 of F1 |
| Stamps, round and coarse pins, desks, many needs at a building, measured noise | Nothing here. Each is for a scripted case |

Eight were deleted: doubting listed names, shared spots, shared unknown words (it hid a top-3 event three times), typos that pins place apart,
needs sent from a shelter, entries for light neighbours, reclaiming a wide event's pins, and the bar on rare words. The new rules took about as many lines, so **the package is no smaller**.
A review takes the same processor time in `BenchmarkReview` (6.4 s against 6.0 to 6.5 s for all shapes at 12,000 reports).

## The best that the reports allow

The *oracle* replaces only the grouping: each sampled report is put with its true event, and the same code makes the entries, matches and ranks.
It also knows whose every nickname is, which no report may show, so it is an upper bound for this reader and matcher. Seeds 10401 to 10430, an hour of
200,000 reports at 40 cloudlets. The third figure is needless changes an hour. The daily seed (40 minutes) led to the rule on patches, and two fresh ones of 20 minutes gave 25.0, 0.968 and 24.5, 0.955.

| World | Before | Now | Oracle | e62e221 |
|---|---|---|---|---|
| Daily | 21.1, 0.913, 10 | 23.9, 0.950, 0 | 24.4, 0.960 | |
| `namesakes` | 23.6, 0.948, 0 | 23.8, 0.954, 1 | 24.6, 0.960 | 21.4, 0.904, 1 |
| `nicknames` | 23.8, 0.962, 0 | 23.6, 0.965, 0 | 24.9, 0.974 | |
| `bulletin` | 22.5, 0.907, 6 | 23.1, 0.918, 3 | 24.4, 0.935 | 24.0, 0.961, 1 |
| `template` | 23.2, 0.959, 2 | 23.0, 0.959, 0 | 23.7, 0.966 | |
| `tags` | 22.3, 0.949, 0 | 22.5, 0.949, 0 | 22.8, 0.951 | |
| `evacuated` | 21.6, 0.867, 6 | 22.3, 0.886, 1 | 23.8, 0.920 | 18.0, 0.788, 11 |
| `highlands` | 21.0, 0.883, 4 | 22.3, 0.911, 2 | 23.8, 0.930 | |
| `nameless` | 22.0, 0.870, 0 | 22.0, 0.873, 2 | 22.9, 0.889 | 20.3, 0.842, 1 |
| `reserve` | 21.0, 0.907, 2 | 21.5, 0.921, 0 | 22.5, 0.938 | |
| 5 cloudlets, 1,500 an hour, 3 seeds | 18.9, 0.895, 20 | 18.4, 0.894, 8 | 23.3, 0.952 | |

No grouping reaches an F1 of 0.98 on the daily case: about 2% of its reports are read as asides or denials, and others have no usable place. `bulletin` labels "can anyone confirm" as a report,
6.4% of them, and crest must not count questions. That alone costs about 0.035 of F1, of the 0.043 that it is below e62e221. Most other lasting misses are two events of one kind within 130 m, or wide
events with households on their ground. At 1,500 an hour the last ranked events have about six reports. The loss there is probably the price of fewer splits, which was not measured alone.

Small scenes are at 76% on the five that were once held out (75% before), and 90% on the fifteen studied earlier. All have now been read. Most extra rows give an address
or a nickname that no report ties to the event. The oracle shows all of them once, but only because it is told.
