# Import, export, bundles and the other interfaces

## A first look

CPU seconds of the command, in one run each, with a generated call log of 100,000 rows. With 10 rows, each takes 0.1.

| | 0a6588fe | Now | |
|---|---|---|---|
| `import --dry-run` | 28 | 17 | Reading a phone number once, with two shortcuts, gave 23.6 to 18.5 by itself |
| `import` | 33 | 23 | The cloudlet's part fell from 63 to 32 |
| The same again | 36 | 22 | The cloudlet's part is 54 to 78, and has not clearly changed |
| `export` of a stopped cloudlet | 10 | 6 | Reading on all cores took it from 5.6 s to 3.0 s of waiting |
| A cloudlet's start | 0.42 | 0.09 | |
| `backup` of a new hub | 0.16 | 0.09 | No large ledger was tried |

The form takes 1 to 3 ms to show, and about 4 ms with its sending.
The worst that is left is the second import. Three tenths of the cloudlet's CPU then go to `alarm.wordsOfVisitors`, which scans the log again and again.

## On a storm's reports

Nobody had tuned to this input: the reports of `crest-bench generate --cloudlets 1 --seed 77`, written as a call log with a date, a phone, a message and a position. 120,000 are a cloudlet's day.
The figures are CPU seconds at 2a105fab, as the command's + the cloudlet's, in one run each on a loaded machine. For the last column no hub was linked.

| | 100 rows | 12,000 | 120,000 | 1,200,000 |
|---|---|---|---|---|
| `import --dry-run`, CSV | 0.1 | 2.0 | 18 | |
| The same, XLSX | 0.1 | 2.9 | 22 | |
| `import` | 0.1 + 0.1 | 2.4 + 1.5 | 20 + 22 | 199 + 73, and 692 MB |
| The same again | 0.1 + 0 | 2.5 + 1.2 | 22 + **115** | |
| `export`, stopped | 0.2 | 0.7 | 4.3 | 37 |
| `export`, running | 0.1 + 0 | 0.3 + 0.8 | 2.4 + 8 | |
| `bundle take` | 0.1 + 0 | 0.4 + 0.5 | 5 + 16 | |
| `bundle load`, at a neighbour | 0 + 0.1 | 0.4 + 1.4 | 3.4 + 17 | |
| `backup` | 0.05 | 0.05 | 0.1 | |
| A killed cloudlet answers again, in seconds of waiting | 0.05 | 0.11 | 0.16 | 0.10 |
| It has read its window again | 0.2 | 0.9 | 16 | |
| The form, shown and sent | 0.002 | 0.002 | 0.015 | |
| A hub's first search of events; of calls | 0.08; 0 | 0.1; 0 | 0.01; 0.05 | |
| The first search of the staff's page | 0.07 | **4** | **over 19** | |

A photo of 100 KB costs a cloudlet 1.9 ms, and one of 3 MB 9.7 ms. With 310 MB of them, `export` took 0.7, `bundle take` **6.9** and `bundle load` 1.7 + 1.3.

All of it grows in step with the input, but for the cloudlet's work after a large import. That went on for minutes, and is in its other figures of that column too.

## What we changed

| Change | Before | After |
|---|---|---|
| A hub tells of callers a few at a time, and each list had the log read again. `alarm/authors.go` keeps 8 bytes of each report that it has searched | 115 for the cloudlet, at the second import | 15 |
| The same, as it shows in `export` of a running cloudlet; in `bundle take`; in the form | 8; 16; 0.015 | 4.6; 4.6; 0.002 |
| A bundle stores its photos, and does not deflate them | 6.9 | 1.6 |
| An import skips three patterns where they cannot match. In a profile, phone numbers had taken 13%, totals 11% and `report.Plain` 11% | 15.5 for a dry run | 10.3, with the same output |

No part of an import is over a sixth now. Half of a bundle's load is the search for calls in its reports. The staff's first search at 120,000 reports still took 10 s, and the cloudlet worked on for 14 more.

`report.Plain` misses every second number of a list, as in "01, 02". We expected a row with two phones to be saved twice once a spreadsheet had dropped their zeros.
In eight such pairs of files none was, since a row is also known by its cells. Saved ids depend on the fault, so it stays.
