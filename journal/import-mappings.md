# An import guesses first, and then follows its guess

## The problem

At 068a042 each row decided anew what its columns meant. Nobody could see that reading or correct it, and a misread file exited 0. A header of two rows made the call taker everyone's reporter,
ditto marks lost three of five calls, and "Total" became a call. The `bug-import-*` entries show the pattern: each fix added a rule for one file.
Each new rule also changed the ids of rows, so frozen copies of the earlier readers had to be kept to know a row again.

## Options

Only the last was built (1b77fa93).

| Option | Why not |
|---|---|
| More rules for each row | A row cannot show that its column is always one phone, or that it is the sum of those above. |
| Always ask for a mapping | A tired operator with an ordinary export needs none. |
| Guess a mapping from the whole file, refuse on a doubt, and read by the mapping alone | Chosen. |

A row is now known again by a hash of its cells, which no mapping changes. The frozen readers are gone. crest's own exports no longer pass through any guess: see [custody](custody.md).

## Checks

The 18 real files of reports and messages, with no flag, by 068a042 and by 1b77fa93: 16 give the same numbers of rows, dangers and positions. One of 50,049 tweets was refused and is now read.
One has 2 bad rows of 2,795, where it had 3.

A model that had not seen the rules then wrote 28 small files as offices keep them: dittos, totals, split headers, two positions, run-together and foreign names, units, broken formulas. The verdicts are model-labelled.

| Outcome | Files |
|---|---|
| Read as meant | 12 |
| Refused, or the rows named as bad, with the cause | 12 |
| Exit 0, with a column that mattered named as ignored | 3 |
| Exit 0, and misread | 1 |

The misread one had a message that ran on into the next row, so "two children trapped upstairs" had no address or phone. A plea alone in its row, under rows that all have two more cells, is now a doubt, and `ditto` in the mapping settles it.
The first try doubted any such row, and two property tests showed that it refused ordinary files with an anonymous message.

The three ignored columns were a clock under a name that was split over two rows, bare digits under "callbacknum", and coordinates with one decimal under unknown names. They were left so: by their cells they could be tickets or amounts,
and a word for each would fit only these samples.

## Wrong guess

*Each report is shown once by a search.* A file of over 300,000 keys is sought in parts, and each part shows every row of an earlier release. One saved report could then stand for two equal rows, and the second was never sent.
