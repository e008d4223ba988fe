# Moves are counted at the cloudlets

## The problem

The hub saw reports change events only in a trail of 2,400 samples, so [small moves went unannounced](bugs/bug-small-moves-unannounced.md).
A model tester counted 426 moved reports in an hour of 40 cloudlets, beside one announcement.

## The design

Each cloudlet keeps a *book*: the event that a committed ranking last counted each report for. Its push gives the (from, to, count) cells of the new count.

| Question | Chosen | Why |
|---|---|---|
| When is a report labelled? | When a later question says that the ranking was committed | A push may be for an attempt that is thrown away, or a ranking that leaves the cloudlet out. |
| How does a new leader know what a cloudlet has missed? | Each step names the one that counted the cloudlet before | No state outside the ledger. |
| Is the book synced? | No | It follows from the log and the ledger. A cloudlet that lost its end is told again. One that lost all of it is told of a window's rankings, as far as its budget allows, and the step says from where it remembers. |
| At small loads, where the hub counts the votes itself? | The hub keeps a copy of the book | Otherwise each new catalog would cost a round trip. |
| A counted cloudlet cannot be asked | It is counted, and named in `moved_without` | Its reports matter more than its moves. That was 9 of 1,920 rankings in 150 seeds of the simulator's faults. |
| Is each move a `split`? | Only one that changes what an ID means | In an hour of 40 cloudlets and 200,000 reports (seed 31), rankings gave 47 moves of 176 reports, the largest of 26. None was a split. |

The trail stays, since `Learn` uses it to avoid moves before they happen.

## Cost

`crest-bench simulate` on that hour, at 02e9d52a and at 128ebf16: about 10 bytes more go up and 45 down, for each cloudlet and epoch.
The median delay was 0.35 s before and 0.36 s after, with the same number of exchanges in every epoch.
A cloudlet matches its window once more in each epoch, after the ranking. That was not timed, and is largest with `--window all`.

## What went wrong

- **Books filled a thin link.** The hub first asked for a copy with any question while the load was small. The busiest cloudlets never sent all their votes, so their copies
  were dropped and asked for again, at about 500 bytes each time. With a revision on top, three cloudlets missed a ranking on a budget of 12,000 bytes. Now a book comes only with all the votes.
- **A test had passed by luck.** `TestSilentLinksGetNoTimeForTheirBytesEvenIfTheyAreMostOfTheFleet` took 3.28 s against its 2.5 s. The first guess was the new exchange about moves.
  But a few more bytes had only changed which packets were lost: over 24 seeds of the links, 11 missed the limit before this work, the worst at 5.0 s.
  A hub that was an epoch behind spent two exchanges on votes that it could have asked for ahead, and its ranking waited again for a cloudlet that `Learn` had given up on.
  The first fix took that seed to 2.59 s. With both, 4 of 24 missed, the worst at 2.67 s.
- **A young book forgot.** A cloudlet that had not yet heard of its first rankings was treated like one that had lost its book. The simulator's plain model found it at seed 261.
- **Exact counts found one more split** in the evacuated storm of `test/identity`: 89 of a row's 161 reports came from another event. The test now bounds such splits apart from the changes that learning makes.
- **New gazetteers emptied books.** A revision counted votes that the hub had kept, read by words that the cloudlet no longer held. It could not repeat that count, and began its book anew.
  A torture of many loads of rules found it. The hub now sends those labels themselves. It keeps them only in memory, so a change of leader at that moment still costs the book.
