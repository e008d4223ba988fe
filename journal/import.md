# Importing files

Agencies' reports arrive as spreadsheets and 311 exports. The import must lose no good row, count none
twice, and need no flags. Figures are from a shared 32-core machine at a load of 8 to 9.

## Splitting rows: not encoding/csv

One cell that opens a quote and never closes it is common in typed text. In 100 rows with the 50th
spoiled that way:

| Reader | Good rows kept |
|---|---|
| `encoding/csv` | 49 |
| `encoding/csv` with `LazyQuotes` | 49 |
| `internal/base/table` | 99 |

The standard reader has consumed the later lines by the time it fails. Ours only peeks at them, blames
the first line and goes on from the second. `TestAStrayQuoteCostsEncodingCSVTheRowsAfterIt` keeps the
comparison, and a property test reads back whatever `encoding/csv` writes. Two stray quotes that happen
to make a row of the right width are valid CSV, and cannot be told from a cell of several lines.

## Ids

The importer keeps no record of its own. It relies on the cloudlet's check for retries, so a row's id and
cloudlet must follow from the row. These options were reasoned about, not built:

- File name or file hash, plus line number. Correcting one bad row, or next day's longer export, would
  change ids and count the rest twice.
- Always `id~hash`. An export imported back would no longer be a retry of itself.

So a row keeps its id, and takes `id~hash` only after a 409. A second run meets the same 409 and then a
200. That keeps apart two files that both count from 1. It also counted one Houston call twice, which the file
lists with latitudes that differ in the eighth decimal. Positions in CSV are therefore rounded to six
decimals, about 11 cm. An edited row still becomes a new report: it cannot be told from another file's.

A row without an id gets a hash of its content and its number among identical rows. Counting those, on two
million different rows (`BenchmarkCountingRepeats`):

| Counter | Live heap | Rows counted |
|---|---|---|
| A map of every row | 108 MiB, growing | 2,000,000 |
| A Bloom filter, then a map of its hits | 18 MiB | 40 |

The filter costs one more reading of the file, and only if some row has no id.

## Dates

A time is only a claim, so sending an ambiguous one as written looked harmless. It is not: once the file
grows to include a 13th, the same rows would be sent with other times and count again. The import stops
and asks for `--dates`. JSON times are always sent as written, so they need it only for a replay.

## Categories

The rules take an unknown tag for a name. Haiti's reports ranked centrally, with titles in the top 25 that
take a category heading for a place ("Road blocked at Nouvelles"), model-labelled:

| Tags | Such titles |
|---|---|
| Numbers removed, both languages kept | 4 |
| The same in lower case (chosen) | 2 |
| None | 0 |

Dropping tags loses the only statement of need in many rows. Keeping only those that the lexicon knows would
make a row's content depend on the rules, and so break the second run after a change of rules.

## What rewritten samples found

A four-row CSV and its JSON Lines were saved again in 124 ways. Two were silently misread:

- An accuracy of `1.500` in a file with decimal commas became 1.5 m. The row's position now settles the
  decimal mark. Refusing three decimals instead would lose rows, since phones report 4.551.
- An indented JSON array was read as CSV, and 43 of its 48 lines passed for reports. It is now refused.

San Diego lost 20 rows that have neither a description nor a service name, which is why `department` exists.

## One reader

`crest rank` had a reader of its own, for JSON Lines with exact names, and refused what `crest import` took.
Import read a one-line FeatureCollection as one report tagged "FeatureCollection". Both now use
`model/reportfile` over `base/table`. The format is told from the bytes, and each yields named values
that one matcher binds to fields.

| Reading a workload's lines, one core (`BenchmarkRead`) | µs a line |
|---|---|
| Decoding straight into a struct, as before "Read every file of reports with one reader" | 1.8 |
| Named values, bound to fields (chosen) | 5.3 |

That is 7 CPU seconds on two million reports, spread over all cores. `crest rank` on them gave the same bytes, in 26.9 s
and 147 CPU seconds against 24.3 s and 126 (one run each, eight cores of a machine at a load of 30). That was before it
stopped reading claimed times, which it does not use.
Keeping the struct decoder as a fast path would have kept two readings of one line that must agree.
A property test fills every field of a report by reflection, so a new field fails it until the reader carries it.

A workload's unknown fields must mean nothing, as they mean nothing to a cloudlet. With synonyms, a field
`kind` would have become a tag in `crest rank` alone. So JSON with `producer` and `received` is read by exact names.

Without `received`, a file is one epoch. Going by claimed times, Haiti's six months would be some 50,000
rankings, nearly all empty, and a phone's claim would decide an epoch. The first try put timeless rows
in epoch 0, where nothing was ranked; they now arrive in 2000.

## Phones

A file seldom says its country. These were reasoned about, and only the last built:

- A `--region` flag with a default: wrong without a word everywhere else.
- The country that most of the file's `+` numbers have: a longer export could change every reporter, and count rows again.
- The national number. libphonenumber removes a country code after `+` or `00`, or from more than ten digits.
  It needs no state. Two countries' phones with the same digits would share a vote on one event at one cloudlet.

In a phone column, anything without digits is nobody, which needs no list of words for "withheld". Other
reporter columns hold names, so they do need one. The library costs every crest process 18 ms and 2.5 MB at start.

## Zones

The date parser gave an unknown zone name an offset of 0, and passed over other trailing words. The zone is
now cut off first, and a date with any word left that is no month or day is kept as written. A table of short
names was rejected: CST is Chicago, Havana and Beijing, and PST is also Manila.

## Files in styles not thought of

Three reports were written in the styles of other products after the reader was done, from memory of those
products and not from real exports. A file is right if every text and position comes out.

| Set | Reader | Right | Refused | Wrong with exit 0 |
|---|---|---|---|---|
| First, 26 files | e62e221 | 1 | 17 | 8 |
| | New, unseen | 18 | 1 | 7 |
| | After fixes | 25 | 1 | 0 |
| Second, 21 files | e62e221 | 2 | 17 | 2 |
| | New, unseen | 16 | 2 | 3 |
| | After fixes | 18 | 3 | 0 |
| Third, 16 files | e62e221 | 2 | 10 | 4 |
| | New, unseen | 13 | 3 | 0 |

Eight of the first two sets' ten misreads were positions under unknown names or in unknown notations. More names did not end that, so columns that hold
fine degrees and have no known name now stop the import. The worst was a Kobo workbook whose repeat group had a
"Notes" column and so beat the main sheet; sheets now compete by how many fields they name.
Rewriting samples as spreadsheets save them found one more: `89.6-` lost its sign.

## Speed

`--dry-run` on 200,000 rows, with four cores of a machine at a load of 20. Three rows take 0.05 s in any format.

| Format | Time | Peak memory | Time at e62e221 |
|---|---|---|---|
| JSON Lines | 1.1 s | 49 MiB | 3.7 s |
| CSV | 1.5 s | 49 MiB | 2.6 s |
| GeoJSON | 2.4 s | 48 MiB | |
| xlsx, unpacked for each reading | 23 s | 584 MiB | |
| xlsx, unpacked once (chosen) | 11 s | 634 MiB | |

The figures below are of e62e221, which read on one core.

Seven cloudlets on the same machine, with synthetic rows of eight words:

| File | Time | Peak memory |
|---|---|---|
| CSV without ids, 200,000 rows | 4.1 s | 113 MiB |
| CSV without ids, 2,000,000 rows (the first tenth saved before) | 43 s | 123 MiB |
| JSON Lines, 2,000,000 rows | 26 s | 77 MiB |
| The same again, all repeats | 26 s | 92 MiB |
| The same with `--over 1s` | 32 s | 1,537 MiB |

A run of repeats is no faster, which points at reading, on one core, and not at the cloudlets' disks.

A million CSV rows without ids into one cloudlet on two cores of a busy machine took 68 s and 144 MiB. Reading alone
ran at 56,000 rows a second that hour, so there the cloudlet set the pace.

## Files that the first release imported

A cloudlet knows a retry by its reporter and id. The one reader changed both, and with `--dir` the cloudlet too: a phone became its national number, and a place left the text. So a file imported
before the upgrade was saved and counted again after it.

| Option | Why not |
|---|---|
| Keep the old ids | The reporter is in the key too, and "Withheld" must stop being one |
| A list of imported files beside the cluster | The first release wrote none |
| **Keep the old reading, and ask each cloudlet first whether it has the row so** | Chosen. It costs two more readings of the file and a lookup for each row |

Against the released binary's `--dry-run`, the kept reading gave the same report for all 45,913 rows of 67 files. It differed in five more files: four whose whole content that release had taken for one
report, and one for two rows that say only `#NAME?`. New ids differ from the old in one bit. Otherwise a row saved today could hide a later one that differs only in a column that the old reading overlooks.
