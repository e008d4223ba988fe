# How often the reader is right, at 21001be6

These are the reader's scores on each set of messages. [Doubtful messages](doubtful-messages.md), [fewer possible pleas](fewer-possible-pleas.md) and [one judge](one-judge.md) say how it came to them.

These are real messages from Haiti, Pakistan, New York and Manila, which a model [labelled](../internal/lab/train/real/README.md). Training never saw their labels, and nobody has read their misses. `crest-bench train pleas DIR sealed` scores them. A Haitian or Pakistani message counts twice: in translation, and as it was sent.

| | Number | Calls | Unread | Doubtful | Any row |
|---|---|---|---|---|---|
| **Pleas** (goal: a row for 98%) | 255 | 85% | 1% | 13% | **98.0%** |
| in English | 99 | 86% | 0% | 12% | 98% |
| as sent, mostly in Creole | 97 | 78% | 1% | 18% | 97% |
| tweets, partly in Tagalog | 59 | 93% | 2% | 5% | 100% |
| Messages that leave the labeller in doubt | 390 | 59% | 5% | 33% | 96% |
| Other messages in English, many of them asking for food or tents | 2,522 | 12% | 1% | 29% | 41% |
| The same as sent | 2,255 | 15% | 10% | 45% | 70% |
| Tweets that are off the topic | 4,842 | 6% | 0% | 22% | 28% |

With so few pleas, the true share may lie between 95% and 99%. In a generated lull, a fifth of the reports of trouble and 11% of the chatter are doubtful.

Training never saw these model-written, model-labelled messages. But their writer also wrote the training data, after seeing their misses, so **other writers' messages score lower**. [An earlier page](figures-before-21001be6.md#the-reader) has sets that were written blind. Of 240 later pleas that only describe their danger, 28 make no call, and 4 get no row.

| | Everyday wording | Purposely hard | Goal |
|---|---|---|---|
| Pleas that are calls | 60 of 60 | 93 of 94 | 95% |
| Calls that are pleas | 95% | 92% | 75% |
| Troubles with a right kind | 96% of 174 | 91% of 100 | 90% |
| Other messages that vote, mostly jokes, memories, sympathy and appeals | 8% of 96 | 8% of 136 | 10% |
| All-clears heard | 88% of 98 | 82% of 85 | 85% |
| Standing troubles that a remark ends | 0 of 103 | 0 of 163 | 1% |

| Real texts: `crest-bench train --data DIR --split test` | Result |
|---|---|
| F1 of kinds on 1,429 disaster messages and news lines; the goal is 0.76 | 0.71 |
| The same in Creole and French | 0.72 |
| Tweets that vote: sympathy; donations; off the topic | 19%; 23%; 16% |
| Off-topic tweets that are calls | 5.5% |
