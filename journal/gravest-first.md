# The gravest plea goes first

## The problem

A ticked plea about a baby who was not breathing reached the board 20 s after a cut ended, and up to 106 s late on full links. The cloudlet ordered calls only by fairness, and the hub by arrival.
The obvious fix is a priority in those two queues. Following one call from the log to the board showed six places where it can wait, and a priority in the queues removes two.

| Where it waits | For how long | What was done | Test that fails without it |
|---|---|---|---|
| The log is read in order | 27 to 690 µs a report: 70 s for 100,000 on arm64 | A lookout reads from the newest end while the scan is behind. The reader that counts waiting calls during a cut also notes the grave ones | `TestAGraveCallDoesNotWaitForTheLogBeforeItToBeRead` |
| The cloudlet's queue | 20 s behind 2,500 calls on 64 kbps | Two lines ahead of the fair ones: someone dying, and ticks | `TestTheGravestCallGoesFirstAndNoneStarves` |
| The pace, the bytes in flight and the hub's window | 2 s, or as long as the hub's backlog | Each gravity may go half a batch beyond the next lesser | |
| The epoch's budget | Up to an epoch: a backlog spends the calls' 6,000 of 12,000 bytes in 12 s | Lesser calls leave a reserve | `TestAGraveCallFindsRoomInABudgetThatABacklogFills` |
| The hub's batches | 8 KB for each link | Grave calls leave their batch, and are committed in one that moves no cursor | `TestGraveCallsPassABacklogAndMoveNoCursor` |
| Between the journal and the index | 265 µs for each call that was committed before | The collector commits at most two entries ahead of the index | `TestAGraveCallWaitsBehindNoBacklogOfTheIndex` |

Each test was run with only its own change taken out. On real processes, the plea behind 2,500 calls now comes with the first batch: 0 s after the first call, against 20 s.

A second run had a link of 12,000 bytes, a 600 ms round trip and 2% loss. Behind a cut waited 40 calls, 40 decisions of the site's staff, 40 corrections of calls at another cloudlet, and 800 more calls. A plea about a baby came while they drained. Each figure is of one run.

| | 2664c3bb | Calls leave a reserve | Decisions and claims leave it too |
|---|---|---|---|
| The plea, with epochs of 10 s | 29 s | 3.9 s | not run |
| Two pleas, with epochs of 30 s | over 60 s, and 0.6 s | not run | 0.6 s and 0.5 s |
| Epochs until all 40 decisions are home | 4.0 | 4.5 | 4.1 |
| Epochs until the backlog has gone | 4.5 | 6.5 | 6.4 |

The first version forgot that decisions and the claims of corrections share the calls' lane, and they spent the reserve.
This also answers two fault runs that had ended with decisions and corrections still waiting on such a link. All arrived, in every run. Decisions get a sixth of the budget, which is about twelve an epoch.

## Choices

- **Two classes, and not the urgency's points.** Within a class the oldest goes first, so a wait has a bound. With points, a plea that is read badly could wait behind every later one.
- **Nothing starves.** After seven grave messages the oldest one goes. The hub gives grave calls at most three quarters of an entry. A device has eight calls of each class, so a tick on every message of a flood buys nothing. The runs are apart from the device's ordinary one, so a call centre's dying patient still goes first.
- **An address goes as soon as its plea did.** A plea at the head of the board with its address 2,500 calls behind is no help.
- **The hub splits batches.** Committing a whole cloudlet's batches early was simpler, but with a grave call at every cloudlet it is the old order again. A new field for calls that move no cursor would have needed a format, and a batch that repeats the last marks does the same.
- **The reserve is asked of the link.** A meter in the alarm cannot see a busy ranking. A reserve alone would have let photos take all the room that ordinary calls wait for, so photos yield while calls ask in vain. Letting grave calls use the ranking's part was rejected: that can leave a cloudlet out of a ranking.

## Costs and limits

- On 12,000 bytes, a backlog of ordinary calls takes about 40% longer. The reserve alone would explain 20%. The rest was not traced, and may be smaller batches and the room that each must find. The reserve stops growing at 4,000 bytes, which is 2% of a 64 kbps link's budget or less.
- A plea about someone dying no longer waits for the 3.5 s slot, which costs a packet of about 150 bytes on a busy link.
- The reserve holds about two lone calls of each class in an epoch of the least budget. A third waits for the window to move on.
- A restart used to forget which of a cut's reports were grave, so one in the middle waited for half of the backlog to be read. They are now in the file that counts the waiting calls. Only reports that no process had read still wait so.
