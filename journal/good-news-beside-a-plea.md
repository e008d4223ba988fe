# Good news beside a plea, and pleas with no row

## The problem

The network weighs a text as a whole. [An earlier fix](bugs/bug-good-news-hides-a-plea.md) reads a plea alone if a pause parts it from good news of a thing. Without a pause, or beside good news of people or the weather, a plea could still lose its row. And one real plea in fifty has no row by itself.

## Cutting between words

We took the held-out pleas that are calls, and put good news before or after them, half of the time with no pause. A model wrote the news. Each draw has 9,000 texts and its own pieces of news. The rule was shaped on the first, and mended by the second's six misses: a lone "SOS", and news whose good word is not among its last. **Only the third is a fair test.**

| Draw | Before: only a possible plea; no row | After |
|---|---|---|
| First | 250; 30 | 280; 0 |
| Second | 362; 29 | 389; 2 |
| **Third** | 420; 49 | **461; 8** |

`feature/run_on.go` tries each place within seven words of either end where two clauses could meet. If one side is a clause of good news and the other a call by itself, the text is a possible plea. Nothing else of its reading changes, so no ranking does.

**Making calls of such texts failed twice.** The first form kept 137 more calls of the first draw. But the network takes fragments such as "my son" and "the roof" for pleas, so "firefighters got all three of us out" became a call and ended nothing, with nine more of 7,942 all-clears.
The second (49cc9fe7) asked for a listed thing as the news's subject. It kept 76, and made no call of those all-clears. A model tester then wrote "The water is gone, we no longer need a boat", which was cut after "longer". Our sets had few all-clears of two clauses. It was undone by "Make no call of a cut between words".

| Needless rows | Of | New possible pleas |
|---|---|---|
| Real messages and tweets, taught and tuning | 17,530 | 0 |
| Real messages, sealed | 5,697 | 0 |
| Held-out all-clears | 477 | 3 |
| Taught all-clears | 7,465 | 24 |
| A generated peak's reports | 33,334 | 33 |

Those all-clears still end their troubles.

**Time.** Reading each side whole made reading 25 to 45% slower, in three noisy pairs of runs. So the network first scores the news from the tokens that it already has. The rule now takes 11% of the reading of a peak's reports, by a profile. The earlier rule takes another 12%. It reads at most twelve cuts, however long the text is.

**Left:** news with no listed good word, as in "our phones work again", and news that ends like half a clause, as in "are accounted for".

## A plight that is over: failed

"Make only a possible plea of a sender's past plight beside good news" did that where the plea opens with "we were", "I couldn't" or the like, and the whole text reads as an all-clear. A model wrote ten plights that are over and ten that stand, all in the past tense, and put eight endings on each.

| Calls, of 80 | Before | With it |
|---|---|---|
| Over, as in "We were stranded but the road is open" | 48 | 38 |
| Standing, as in "I was pinned under the tree, the road is open" | 79 | 72 |

It lost seven true calls for ten false ones, and was reverted. The tense does not say whether somebody is still there: people tell of the open road so that help can come.

## Pleas with no row: failed

Each option only adds possible pleas. They were compared on the texts below, of which the 80 were written for this, and not read afterwards.

| Also a possible plea | No row, of 860 model-written pleas | Of 80 new ones | Of 250 real pleas and doubtful messages | Rows for other real English | For everyday messages | For a peak's reports |
|---|---|---|---|---|---|---|
| Nothing more | 6 | 5 | 10 | 39% | 13% | 40% |
| A bar that is one unit lower | 2 | 4 | 3 | 55% | 23% | 53% |
| Three units lower | 1 | 0 | 0 | 84% | 60% | 82% |
| One unit lower, for a report of trouble | 3 | 4 | 6 | 46% | 18% | 52% |
| Any trouble that tells of a person | 5 | 5 | 7 | 49% | 18% | 51% |
| Whatever the screen alone puts above -2.5 | 2 | 4 | 7 | 44% | 27% | 55% |
| Any trouble whose kind is unknown or guessed | 4 | 4 | 7 | 44% | 18% | 44% |

The last was the cheapest, and was built as "Make a possible plea of every trouble of no known kind". On the sealed messages it gave **no more of the 255 pleas a row**, and 4 more of the 390 doubtful ones. It added 99 needless rows in English, and 3.3% of a peak's reports, which is 6,600 an hour. It was reverted.

We had guessed that the missed pleas tell of their senders. Some do not: "the cell block is flooding and the guards left". They score as ordinary troubles do, and a list that has them all has most messages. Only more labelled real pleas are likely to help.
