# A plea in indirect words, or after chatter, was no call

- **Found by** the reader's own measurements, and a model tester.
- **It showed** so: "the water is at the crib" was an aside. So was "my son is under the shed", after four questions.
- **Cause:** The model knows a danger by the words of other dangers, and every calm word of a text counts against it.
- **Fix, in part:** Doubt makes a call (`feature/indirect.go`). The bar is lower for a short text about a person that names no harmless kind. Water or fire
  that has reached a thing in a home, or one that the reader does not know, is a call. Each sentence about somebody is also read alone.
- **Tests:** `feature.TestAPleaInIndirectWordsIsACall` and `TestNoChatterHidesAPlea`. `TestAPleaWithNoWordOfDangerIsACall` is marked as a known bug.
- **Cost:** More false calls, and each is also a vote. The first two sets are model-written and model-labelled, and their misses were not read.

| | Before | After |
|---|---|---|
| 50 indirect pleas, and 50 harmless messages about their senders: calls | 41, 0 | 44, 3 |
| 500 plain messages: recall, precision | 0.97, 0.97 | 1.00, 0.96 |
| The set that it was tuned on, 87 pleas and 58 others: calls | 66, 4 | 76, 9 |
| The training messages: precision | 0.997 | 0.977 |
| 20,000 reports of the daily workload (seed 5): calls | 10.0% | 12.0% |
| 10,862 real tweets: calls. Some of the new ones are pleas, and most are not | 238 | 361 |
| 7,417 of San Diego's everyday reports: calls | 56 | 122 |

- **Second fix, in part:** The largest kind of miss was last words. `feature/lastwords.go` makes a call of one's own expected death, a doubt of surviving, a message that says it is the last, and love that others are to pass on.
  `TestLastWordsAreACall` shows it. Of 65 hard pleas that it was written from, calls rose from 37 to 48, and of 22 more last words by the same model from 8 to 19. 26 look-alikes gave 3 calls before and after, and 21,071 real messages one more.
- **Still open:** "Grandpa is very quiet and cold" and "goodbye everyone" score as small talk does. A bar low enough for them makes a call of most of that, which would bury the true calls.
- **Tried and failed:** Training again with 28 last words and 8 farewells, in place of that rule. It made calls of 51 of the 65 and 14 of the 22, but let chatter hide a plea, and made calls of three harmless texts of the tests.

## With the network

Three of 124 model-written pleas are still no call, such as "the only stairs are full of smoke". [Training again](bug-indirect-all-clear-unheard.md) failed.
So did "Lower the bar for a call until no test's plea is missed", which was reverted: it takes three and a half times as many calls, and those would bury the true ones.

| Bars, for any text and one about somebody | Pleas missed | Calls among 55,289 real messages |
|---|---|---|
| -1.5 and -2.25, as now | 3 | 2,446 |
| -2 and -3 | 2 | 3,273 |
| -3 and -4 | 1 | 5,208 |
| -4 and -5 | 0 | 8,449 |

## Two rules beside the network

A model wrote 240 more pleas that only describe their danger, and 140 harmless twins, in `train/testdata/unseen`. It labelled them too. The reader missed 37 of those pleas, which is far more than the older sets show.
Each rule was chosen on some of them, and judged on others whose misses had not been read.

| Rule | Unread pleas that are calls | Harmless twins that are calls | Calls among 50,049 real tweets | |
|---|---|---|---|---|
| Somebody's trouble that no kind explains | 111 to 113 of 130 | 11 to 14 of 50 | 1,460 to 1,666 | Reverted |
| A sender, or somebody of theirs, who is hurt or trapped | 49 to 52 of 60 | 6 to 12 of 40 | 1,460 to 1,530 | **Kept** |

- **The first** is "Make a call of somebody's trouble that no kind explains". It also failed `alarm.TestAnAddressFillsNoRowOfKinWhoseItMayNotBe`, which guards against sending help to the wrong house.
- **The second** trusts the network's kinds where it sees no danger, as in "I got bit and my vision is going double". `feature.TestAHurtOrTrappedSenderIsACallHoweverCalmTheWords` shows it.
  Its twins are mostly minor ailments, and more of those are now calls. The daily workload's calls did not change.
- Reading every start and end of a text alone, or hiding each word in turn, gained at most 3 of 10 misses, for up to 958 more calls. Neither was built.

**Still open:** 29 of the 240, such as "I have maybe an hour of air". `train.TestPleasThatOnlyDescribeTheirDanger` marks them. They score as small talk does.
Making a call of every short text in the first person would catch most, but takes twelve times as many calls.

[Six ways to give the last pleas a row](../good-news-beside-a-plea.md#pleas-with-no-row-failed) were compared later. The cheapest gained none of the sealed pleas.
