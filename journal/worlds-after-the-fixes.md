# The worlds and the reader, scored after the fixes

Release 21001be6 ("old") and 86a5b3e1 ("new") were scored once each on the new seeds 99301 to 99303, with [the earlier method and sizes](every-world-against-the-release.md). Each cell gives the seeds in order.
The release [panicked](bugs/bug-emptied-bundle-stops-learning.md) on the peak's third seed, so the peak has a fourth, 99304. The state's peak and the daily load were not scored.

Of the small worlds, only `five`, `gulf` and `highlands` have all their runs from 86a5b3e1. The rest are of a0d66152, before the last four mendings. Where both were scored, only two of the peak's runs differ, and in no figure below.

| World | Shown once of 25, old | New | F1 in %, old | New | Needless changes an hour, old | New | Far rows, old | New |
|---|---|---|---|---|---|---|---|---|
| peak | 24.2, 24.7, none, 24.6 | 24.2, 24.7, 24.4, 24.6 | 95.9, 96.3, none, 96.7 | 95.7, 96.3, 96.3, 96.7 | 5, 10, none, 2 | 3, 9, 4, 4 | 1, 11, none, 4 | 1, 11, 5, 4 |
| lull | 19.6, 19.6, 18.8 | 19.6, 19.6, 18.8 | 88.2, 88.8, 87.1 | 88.2, 88.8, 87.1 | 10, 12, 16 | 11, 12, 16 | 2, 8, 6 | 2, 8, 6 |
| night | 21.8, 21.7, 22.4 | 21.8, 21.8, 22.4 | 93.9, 94.8, 95.2 | 93.9, 94.8, 94.9 | 11, 9, 8 | 11, 9, 8 | 0, 0, 1 | 0, 0, 1 |
| bulletin | 21.2, 21.5, 22.3 | 21.2, 21.5, 22.2 | 93.2, 92.9, 93.1 | 93.1, 92.9, 92.8 | 2, 4, 3 | 2, 4, 1 | 0, 1, 0 | 0, 1, 0 |
| evacuated | 20.8, 23.2, 23.0 | 20.8, 23.0, 22.8 | 88.3, 89.5, 89.8 | 88.3, 89.5, 89.5 | 11, 6, 3 | 11, 6, 4 | 0, 0, 0 | 0, 0, 0 |
| five | 22.5, 21.9, 22.1 | 22.5, 22.2, 22.2 | 94.4, 95.5, 95.7 | 94.8, 95.3, 95.6 | 7, 8, 1 | 7, 6, 1 | 1, 0, 0 | 1, 0, 0 |
| flat | 22.2, 22.6, 22.5 | 22.2, 22.5, 22.4 | 91.6, 93.5, 92.9 | 91.6, 93.5, 92.7 | 6, 2, 6 | 7, 4, 6 | 2, 0, 0 | 2, 0, 0 |
| gulf | 24.1, 24.6, 24.3 | 24.1, 24.6, 24.3 | 95.2, 96.9, 96.5 | 95.1, 96.9, 96.4 | 4, 2, 1 | 4, 2, 1 | 0, 0, 0 | 0, 0, 0 |
| highlands | 22.6, 22.8, 21.8 | 22.8, 22.6, 22.2 | 92.5, 92.5, 90.2 | 92.7, 92.1, 90.9 | 6, 4, 7 | 3, 3, 6 | 0, 0, 6 | 0, 0, 6 |
| nameless | 23.7, 23.8, 23.2 | 23.6, 23.8, 23.3 | 89.5, 93.9, 93.5 | 90.0, 94.0, 93.9 | 2, 1, 3 | 2, 1, 3 | 0, 0, 0 | 0, 0, 0 |
| namesakes | 24.4, 23.8, 20.8 | 24.4, 23.8, 20.8 | 96.9, 96.2, 89.1 | 96.9, 96.2, 89.1 | 5, 0, 9 | 5, 0, 9 | 0, 0, 0 | 0, 0, 0 |
| nicknames | 22.8, 24.7, 24.4 | 22.8, 24.8, 24.4 | 95.3, 97.6, 97.2 | 95.3, 97.7, 97.3 | 0, 0, 1 | 0, 0, 1 | 0, 0, 0 | 0, 0, 0 |
| reserve | 24.2, 24.2, 24.6 | 24.2, 24.2, 24.6 | 97.4, 96.1, 96.9 | 97.4, 96.3, 96.9 | 1, 1, 0 | 1, 1, 0 | 0, 0, 0 | 0, 0, 0 |
| tags | 23.5, 24.2, 24.6 | 24.5, 24.2, 24.7 | 89.5, 97.1, 96.9 | 97.5, 97.2, 97.1 | 2, 1, 1 | 1, 0, 2 | 0, 0, 0 | 0, 0, 0 |
| template | 24.4, 24.5, 24.5 | 24.4, 24.5, 24.5 | 98.5, 97.6, 97.9 | 98.5, 97.6, 97.9 | 1, 0, 0 | 1, 0, 0 | 0, 0, 0 | 0, 0, 0 |

| Districts | Leaders shown once in %, old | New | First epoch, old | New | F1 in %, old | New | Rows of chatter in %, old | New | Far rows, old | New | Turned IDs, old | New |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| peak | 89.8, 90.2, none, 91.2 | 89.8, 90.3, 91.2, 91.1 | 88.2, 87.8, none, 88.5 | 87.9, 87.8, 89.6, 88.3 | 92.5, 92.8, none, 92.5 | 92.1, 92.7, 93.3, 92.7 | 0.6, 0.8, none, 0.6 | 0.6, 0.7, 0.7, 0.5 | 133, 128, none, 96 | 134, 133, 118, 102 | 8, 6, none, 6 | 6, 6, 4, 5 |
| lull | 91.6, 86.7, 85.7 | 91.8, 85.8, 86.1 |  |  | 89.5, 90.1, 89.4 | 90.3, 90.8, 90.2 | 5.7, 5.2, 5.9 | 4.6, 4.3, 4.7 | 2, 10, 10 | 2, 10, 10 | 0, 0, 0 | 0, 0, 0 |
| night | 85.7, 84.7, 92.1 | 84.8, 84.6, 91.6 |  |  | 90.3, 91.9, 90.8 | 91.9, 92.6, 90.9 | 2.5, 1.6, 3.8 | 2.0, 1.1, 2.8 | 0, 2, 1 | 0, 2, 1 | 4, 1, 0 | 4, 1, 0 |

**The two builds are level.** The small worlds' mean is 23.23 before and 23.27 now, with 3.1 and 2.9 needless changes an hour. The worst losses are 0.4 points of F1, in one run of `highlands` and in one of the peak's districts, and 0.9 points of districts' leaders, in a lull and a night.
A true top-3 event was absent from 3 of the lulls' 108 epochs, in both builds. The lulls' reports support 19.7 to 20.5 of the top 25.

## The districts' F1 on seed 88104

That [fell from 92.7 to 91.2](exceptions-to-the-hard-rules.md#scores), and a0d66152 still has 91.2. The rows of both builds hold about as many right reports and wrong ones.

The cause is one stray row, "Medical emergency at Catfish tail". It holds a report or two of the region's heaviest event, and stands in another district for nine epochs. The scorer then expects all of that event's reports in that district too, which is 13,000 over those epochs, or about one point.
One phone's false alarms, whose row has one reporter, add 0.1. So the fault is a real second row, but its weight is the scorer's. We did not trace which change made it.

## The reader

On the sealed real messages, a0d66152 has the counts of e18de01c, and [those of 21001be6](figures-of-the-reader.md) for pleas.

| | Result |
|---|---|
| Of 255 real pleas: calls; any row | 216; 250 |
| Of 2,522 other messages in English: calls; any row | 294; 1,031 |
| F1 of kinds, in English; as sent | 0.71; 0.72 |
| Of 240 model-written pleas that only describe their danger: calls; any row | 212; 236 |
| All-clears heard, of 248; standing troubles ended, of 355 | 206; 0 |
| Of 100 later messages that were written to mislead, those that end a trouble | 0, but the rules were mended by their five misses |
| Of 231 [new returns of unlisted things](bugs/bug-unlisted-subject-ends-a-trouble.md), those that end a trouble | 14 |
