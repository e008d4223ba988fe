# Short epochs with districts starve revisions

**Found by** giving the demo districts. Its test, at 4 s epochs over 600 ms links, then needed nearly all of its two minutes. One run each, on a loaded machine:

| Epoch | Districts | After the cut parish is back |
|---|---|---|
| 4 s | none | Both revisions within 16 s; rankings 0.4 to 1.9 s late |
| 4 s | 4, top 10 | No revision in 20 s; up to 4.5 s late, and a cloudlet out of budget |
| 4 s | 4, top 3 | No revision in 36 s; up to 6.9 s late. So the list's length is not the cause |
| 6 s | 4, top 10 | Both within 25 s; up to 2.4 s late |
| 10 s, the default | 4, top 10 | Both within 25 s; up to 2.1 s late |

**Cause,** from logging each question to one cloudlet. With districts, Learn and Rank take two exchanges each, so the links are free for about a second an epoch. A revision needs two exchanges too.
Each regular commit ends its attempt. That should cost nothing, as answers are kept, but each new attempt asked under another scheme: one epoch had seven in seven epochs. So no answer was ever of use.
The likely reason is that the events which a revision founds take their IDs from the newest state. That was not checked.

**Tried and failed.** Skipping Learn while a past job keeps being ended, in the commit "Skip Learn while commits keep ending a past epoch's attempt". Rankings then learnt by themselves, in up to four exchanges, and no revision came in 36 s.

**Fix.** Jobs that commits have ended twice get the right of way after a ranking: the regular job goes on asking, but commits nothing until they are done. That lasts 4 s, ends at the latest 1.5 s after the next epoch,
and happens at most every third epoch. In the test, the revisions came 18 and 12 s before its limit, and the latest regular ranking 3.3 s after its epoch. A first version served one job at a time, for a flat 4 s: the second
revision then missed the limit, and a ranking of 2 s epochs came after 6.1 s. A revision that needs over 4 s, and more than the time between two commits, can still be outrun. The demo was not run again.

**Not tried.** Keeping a past job's IDs for it between attempts, which changes the step. Counting without learning, which would hide the very events that a cut-off parish has.

**A wrong turn.** The demo's test was first moved to 10 s epochs, which only hid this. It is back at 4 s without districts, beside one with them at 10 s.

**Test.** `sim.TestShortEpochsWithDistrictsAreRevised`. Before the fix it failed at 4 s and passed at 10 s.

## Tried: one job at a time has the right of way

With the events of 72d9c51e, `sim.TestShortEpochsWithDistrictsAreRevised` failed: one revision was outrun 16 times, 9 of them by other revisions, which the right of way does not hold back. d48ec3e1 gave it to one job alone. The table shows when the tested revision came; the limit is 48 s.

| Who has it | With 72d9c51e | Without |
|---|---|---|
| All outrun jobs (kept) | 50.4 s | 36.0 s |
| The most outrun, then the newest (d48ec3e1) | 43.9 s | 48.2 s |
| The most outrun, then the oldest | not run | 36.0 s |

d48ec3e1 is reverted. The last row is the one to try further. One right of way is long enough for only one such revision, and the next comes three epochs later: without 72d9c51e, the second revision came at 48.2 s in every row. So the test still depends on which goes first.

## Fixed: the job that is outrun most does not rest

A trace of every exchange confirmed the cause: one revision asked under eleven schemes in a row. It also showed what the table could not. That revision needed three exchanges, or 2.7 s, and Learn commits only every 4 s.
But the queue rested from 1 s before each cut until its ranking, so answers lay unread for 2.3 s of each epoch.

Now one job, the most outrun and then the oldest, works through that rest, and holds back the other revisions too while it has the right of way. The two were not run apart, nor apart from the next section's change.
Cells are when each ranking that lacked the cut cloudlet was complete, in virtual time. The runs ended at 60 s.

| Seed | Before, s | Now, s | Latest first ranking, before and now |
|---|---|---|---|
| 1, the test's | 18.8, 36.0, 48.2 | 18.8, 31.9, 35.3 | 4.0, 2.0 |
| 2 | none | 43.9, 51.6 | 3.6, 3.1 |
| 3 | none, none, 35.3 | 47.1, 52.7, 59.9 | 3.2, 3.4 |
| 4 | 29.9, 31.2 | 27.0, 30.4 | 2.1, 2.7 |

So they all end, but seeds 2 and 3 would miss the test's 48 s.

**The scheme still changes with each attempt,** and that was left so. IDs are only part of it: a revision also revives the events that later epochs have founded, with their later names and ground.
If it kept the state that it began from, it would found a twin of each event that Learn has meanwhile found in the same returning cloudlet's reports.

## A full link let a recent epoch close

With a budget of 12,000 bytes, a returning cloudlet catches up with about one epoch in each, the newest first. A job closed 30 s after its ranking, whether or not its turn had come.
After a cut of 20 s among 5 s epochs, three of four seeds left one epoch partial for good. A job now stays open while a cloudlet that returned in time waits for room, for up to 24 epochs (`TestARecentRankingWaitsForRoomOnAFullLink`).
A new leader reopened only the latest ranking, and those that owe reports, so with a failover during that cut one epoch stayed partial. [That is fixed](bug-full-link-misses-a-revision.md).
The torture's `revised` violation of seed 92003 fits that. Its `rejoins` of seed 92500 was not reproduced.

## A resting job did not know that it was outrun

When more lone reports got rows, the test's second revision came at 48.7 s, and the limit is 48. A trace of commits and questions showed that five commits had ended that job's attempts before it counted two.
It counted only when it was next driven, which was after the ranking that decides on the right of way. Now each commit counts the attempts that it ends.

Cells are when the two partial rankings were complete, and the latest first ranking, in seconds. A dash is never. The load ends at 56 s.

| Seed | Before | Counted at the commit | And a late hub gives way after four | And a late hub never does (kept) |
|---|---|---|---|---|
| 1, the test's | 35.5, 48.7; 4.2 | 34.2, 39.3; 4.2 | 34.2, 39.3; 4.2 | 34.2, 39.3; 4.2 |
| 2 | 76.9, -; 3.2 | 40.5, 49.1; **6.1** | 40.5, 49.1; **6.1** | **-, -**; 3.6 |
| 3 | 48.7, 55.2; 3.6 | 51.2, 63.9; 3.9 | 48.6, 57.2; 3.4 | 44.6, 52.4; 3.2 |
| 6 | 60.9, 19.2; 4.4 | 65.4, 19.8; 4.9 | 33.2, 19.8; 4.9 | 35.6, 19.8; 4.9 |
| 8 | 32.9, 38.7; 4.3 | 32.9, 36.7; 4.3 | 32.9, 39.3; 4.3 | 32.9, 39.3; 4.3 |
| 9 | 81.1, 86.6; 4.1 | 60.1, 40.2; **7.3** | 58.6, 40.2; 4.1 | 59.0, 40.2; 4.1 |
| 10 | 44.3, 35.8; 4.5 | 34.7, 36.3; 4.5 | 34.7, 36.3; 4.5 | 34.7, 36.3; 4.5 |
| 13 | 32.4, 88.3; 4.9 | 28.2, 48.9; 4.9 | 44.5, 109.2; **6.1** | 42.7, 90.0; 4.9 |

Counting sooner gave more rights of way, and a hub that was 2 to 3 s behind then fell over 5 s behind. So only a prompt hub gives way now: overload may cost old epochs their time, and never the new one. The variant was chosen on these same seeds.
With such short epochs, half of them still miss 48 s. In every run, each report counted in some ranking.
On eight new seeds, 20 to 27, both revisions were in by 48 s in four runs before and in five after. But seed 22's two epochs now stayed partial, as seed 2's did. The latest first ranking took 4.9 s before, and 4.2 after.

**A wrong guess** was that the three epochs between two rights of way were the cause. Granting again at once when one has served changed nothing for the test, since no grant had been made. That is the commit "Try granting the right of way again at once when it has served".

## Tried: a revision in its last exchange is not outrun

The test failed once more, on a tree in which affirmations had grown by 4 bytes. With the next changes to events it passed again, at 39.4 s, so that run was not traced. The passing one's trace shows a Learn that ended a revision 0.06 s into its last exchange, for the moves.
So other commits waited up to 1 s for the most outrun job's moves, and a partial revision passed its count of outrun attempts on to the next. Cells are when the two rankings were complete, in seconds.

| Seed | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before | 34.5, 39.4 | 34.9, 35.9 | 30.2, 45.0 | 35.6, 25.8 | 26.9, 27.7 |
| With both | 29.3, 39.3 | 35.0, 28.3 | 30.2, 43.7 | 25.1, 31.4 | 26.9, 27.7 |

That is 2 s on average, less than any other change moves a seed, so it was not kept. The test still passes or fails by its course.

## A revision waited too long for its right of way

The test failed in a full run at dd2f1ac6: the revision came at 48.2 s, and the limit is 48. A trace of commits showed that the first grant came only after nine commits had ended attempts. The job that then stayed behind was outrun nine times, since the next grant was due three epochs later, when the hub was not prompt.

Cells are when the two partial rankings were complete, and the latest first ranking, in seconds. A dash is never.

| Seed | Before | A grant every second epoch | After being outrun once | Both (kept) | Both, and a grant every epoch |
|---|---|---|---|---|---|
| 1, the test's | 48.2, 35.2; 4.0 | 44.0, 35.2; 4.0 | 35.3, 28.8; 4.0 | 35.3, 28.8; 4.0 | 35.3, 28.8; 4.0 |
| 2 | 34.6, 36.2; 3.3 | 34.6, 36.2; 3.3 | 25.7, 32.2; 3.2 | 25.7, 32.2; 3.2 | 25.7, 32.2; 3.2 |
| 3 | 28.4, 67.8; 4.0 | 28.4, 75.4; 4.0 | 27.1, 35.7; 3.3 | 27.1, 35.7; 3.6 | 27.1, 35.7; 3.6 |
| 4 | 28.2, 27.0; 3.5 | 28.2, 27.0; 3.5 | 27.5, 30.4; 4.0 | 27.5, 30.4; 4.0 | 27.5, 30.4; 4.0 |
| 5 | 30.1, 34.5; 3.3 | 30.1, 34.5; 3.3 | 26.1, 26.9; 4.1 | 26.1, 26.9; 4.1 | 26.1, 26.9; 4.1 |
| 6 | 55.7, 60.7; 3.5 | -, -; 3.5 | -, -; 3.6 | 37.4, 39.4; 3.2 | 36.2, 36.8; 3.0 |
| 7 | -, -; 3.6 | -, -; 3.5 | 85.4, 93.2; 3.2 | -, -; 3.2 | -, -; 3.2 |
| 8 | 29.0, 35.5; 3.5 | 29.0, 35.5; 3.5 | 26.2, 35.8; **5.8** | 26.2, 35.8; **5.8** | 26.2, 35.8; **5.8** |
| 21 | 26.4, 39.2; 3.6 | | 23.4, 35.2; 3.6 | 23.4, 32.4; 3.6 | 23.4, 32.4; 3.6 |
| 22 | 61.5, -; 3.4 | | 32.3, 33.0; 3.5 | 30.5, 35.6; 4.9 | 30.5, 35.6; 3.1 |
| 23 | 21.4, 26.6; 3.0 | | 21.4, 26.6; 3.0 | 21.4, 26.6; 3.0 | 21.4, 26.6; 3.0 |
| 24 | 97.0, 101.2; **5.1** | | 97.0, 101.2; **5.1** | 97.0, 99.0; **5.1** | 98.3, 100.7; **5.1** |

Ten of twelve seeds now meet the limit, and six did. The variant was chosen on these seeds. One more seed has a first ranking after 5 s. Being outrun once counts only where the queue rests half the time, so true epochs keep the old rule. The test is unchanged.
