# Indirect words: more data, and a table beside the network

## The problem

[The network](one-judge.md) missed some indirect pleas and all-clears, and no test showed it. We wrote `testdata/indirect`: 218 messages and 150 pairs in five languages.
The network heard all 72 pleas and 47 of 66 all-clears, ended 1 of 84 standing troubles, and let 12 of 107 remarks vote. All messages and labels here are a model's, but for the public sets.

It also made a fifth more calls than the reader before it. We matched 100,000 `gulf` reports to the generator's wordings, and **most of the 3,000 extra calls were false**.
Only 160 were of the hurt or the trapped. Some 900 were collapses and floods, which may be argued. The rest were scattered: "power is out", "roof is gone", a loose barge, chatter.
The network's doubts were so wide that only a very low bar caught 95% of pleas.

## What we tried

Each row is one run, scored on a held-out sixth of the corpus with no rules around it. The bars are set so that 96% of troubles vote and 96% of pleas are heard.
Two networks differ by about 0.02.

| Design | Others that vote | Calls that are pleas | Kept |
|---|---|---|---|
| The network, 10 rounds, without settled readings | 0.169 | 0.68 | |
| With them, and about 700 new lines of choices | 0.192 | 0.70 | the data |
| The mean of those two | 0.163 | 0.74 | no |
| A table of words alone, 4 rounds | 0.375 | 0.41 | |
| And neighbouring pairs | 0.188 | 0.58 | |
| And threes, and pairs with a gap | 0.162 | 0.66 | |
| And each word group with those before it in the text | 0.152 | 0.67 | |
| The same, 8 rounds | 0.136 | 0.69 | |
| Its mean with the network | 0.127 | 0.76 | yes |
| That with 2^18 rows, not 2^20; with 2^17 | 0.129; 0.138 | 0.75; 0.74 | 2^18 |
| That without runs of letters; with pairs of topics; with more dropout | 0.128; 0.130; 0.125 | 0.77; 0.77; 0.75 | the first |
| Both in integers, 10 rounds | 0.119 | 0.77 | |
| 24 rounds, a little more data, and fields for common words, not run apart | 0.098 | 0.82 | 36 rounds |

**We guessed that data would do it, and by itself it did nothing here**: on the new set it gave 68 pleas, 49 all-clears and 8 remarks. A plain table beat the network, and their mean beats both.
The table is 2 MB and 160 lines, and needs none of the rules that stood around the earlier linear model. The gain was spent on higher bars for a call and a vote.

These gained nothing:

- **Kinds in the table too.** The best kind was right 0.888 of the time against 0.873, but real F1 fell from 0.647 to 0.634, for 11 MB.
- **Weighing an all-clear by how surely it is one.** At 3 wrong endings of 372 it heard 271 of 301 against 265 under one model, and no more under another.
- **A lower bar for endings.** It heard about 4 more for each wrong one, which is the wrong way to err.

## The result

The sets' writer also wrote the training data, after reading the misses of all but half of `indirect`, and the bars were chosen on them. **So these flatter.** We also read `gulf`'s wordings, and a few misses in `highlands`.

| | Before | Now |
|---|---|---|
| Pleas heard, of 341 | 337 | 337 |
| Right kind: typed; hard; older sets | 0.960; 0.90; 0.962 | 0.954; 0.89; 0.976 |
| Others that vote, of 665; in the unread half of `indirect`, of 57 | 62; 7 | 35; 4 |
| All-clears heard, of about 300; in the unread half, of 35 | 253; 28 | 259; 29 |
| Standing troubles ended, of about 370 | 1 | 0 |
| `gulf`, 100,000 reports: true ones that do not vote; others that vote; calls | 422; 1,548; 17,752 | 210; 1,197; 14,125 |
| `highlands`, the same | 341; 1,747; 12,291 | 137; 1,740; 10,093 |
| Real tweets that vote: sympathy; donations; off the topic | 0.22; 0.21; 0.22 | 0.19; 0.23; 0.19 |
| F1 on real messages: validation; test | 0.620; 0.72 | 0.636; 0.712 |

The reader before the network made 14,753 calls of that `gulf`. We trained three full models, which heard 269, 262 and 259 all-clears. The first two each failed a test, on different sentences that are now settled.

**Hearing more made a new wrong ending.** In a grid of terse replies, "she came home" now ended "my son is missing". The model cannot learn otherwise, since a vote did not say which sex its person has.
Now it does, and a rule compares them. A gloss says "he" for anyone, so the fault stays in French, Creole and Vietnamese, and is the marked case of `remark-ends-trouble`.
In that grid of 3,885 pairs, 34 endings came and 52 went. Most are vague, such as "all good", but "we are fine now" no longer ends "we are trapped".

A new sealed set, scored once, gave 87 of 88 pleas with no false call, 69 of 69 right kinds, 40 of 43 all-clears and 0 of 42 wrong endings. Of 52 jokes and the like 1 voted, and of 36 plain remarks none.
It is near the ceiling, and the network alone was not scored on it, so it does not measure this change.

## Why F1 stays under 0.76

On the validation part, moving the bars for kinds trades precision for recall and leaves F1 between 0.633 and 0.637. Even at a low bar, 51 of 73 "transport" labels and 49 of 139 "floods" are not found,
and [many labels do not fit their texts](trained-reader.md#real-messages). Ten rounds score 0.646 and 24 score 0.636, so we halved each round's share of public messages. That did not win the difference back.
The test part, scored once, did not follow validation upward. We guess that only knowledge of words from a far larger text would help, and we have none to train on.

## Speed

The limit for a report of about 14 places, at 3 GHz:

| Work | Amount | Least | In a profile |
|---|---|---|---|
| Multiplying | 270,000, at 64 a cycle with VNNI | 1.4 µs | 3.5 µs |
| Fetching and adding what words and marks bring | about 23 KB, at 32 bytes a cycle from the second cache | 0.3 µs | 2.5 µs |
| The table | about 200 scattered rows | 0.4 µs | 3 µs |
| Words, names, addresses and the lexicon | 14 look-ups, and some 40 passes over them | about 3 µs | 20 µs |

So about 5 µs is possible and we take 29, on a loaded machine whose caches are shared. No step of the last row takes over a tenth of a reading, and allocation takes 2%.
Getting near would need those passes to be one, which was not tried.

| 500,000 reports with the same stances, calls and main kinds, twice side by side | CPU for each |
|---|---|
| With the table, which is a tenth of this | 35.8, 32.7 µs |
| VNNI, where the processor has it | 33.3, 29.6 µs |
| And a row's eight weights added as two words | 32.6, 29.3 µs |

These only pay for the table. Reading alone still uses nearly all of the 32 µs that `crest rank` has for a report.
