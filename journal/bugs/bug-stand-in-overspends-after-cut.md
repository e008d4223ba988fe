# A leader and a stand-in overspent a thin downlink

**How it showed.** A cut began just before the leader sent a long message. A stand-in linked 20 s later and had much to send too. On a budget of 12,000 bytes, 16,814 came down in one epoch.

**Cause.** The stand-in learnt only what the cloudlet had received, and allowed a quarter of the budget for what was lost. The leader's first flight is about 11,000 bytes.

| Option | Result |
|---|---|
| The leader sends no data while a quarter of the budget is unconfirmed (20e49228, reverted) | No cut overspent. But lost packets stay unconfirmed, so their repeats were held, and thin links stalled. |
| The stand-in always waits out a window | Not built. Every mesh's calls would go unseen for five minutes, on any budget. |
| The cloudlet lends half of the budget by a message | Not built. A new leader starts with a forfeited lease, so it may have no bytes left to ask with. |
| **Claims** | Chosen. |

**Fix.** A hub sends only a *free* part of the budget unasked. Beyond that its packets carry a flag, the claim, and it has a small *grace* in which to get one acknowledged.
That lets it spend everything for a fifth of an epoch. So a cloudlet knows one of two things: that it has seen a claim, or that little was sent, however much was lost.
After a claim it takes no link aside until those bytes are old. While it has one, it refuses claims. The flag was already in the packet, and the same knowledge ends
[the silence after a lost record](bug-lost-witness-silences-links.md).

Of 12,000 bytes, 3,150 are free, 1,200 are the grace of each of three leaders, and 5,250 are the stand-in's. Of a large budget over half is free, so no claim is ever made.

**Cost.** A link beyond its free part pays about 110 bytes a minute for claims, and its stand-in starts up to an epoch and a fifth after the cut. A stand-in has 7/16 of the budget, not half.
A new leader of a 12,000-byte link can send only 900 bytes of data in its first round trip.

**What is left.** The grace is not in the shared record. A fourth leader in one window, each having lost its whole grace into the cut, could overspend by that grace.

**What went wrong.** A refused second link aside shortened the refusal of claims for the first, which was still open. `TestALeaderThatReturnsLeavesAStandInItsHalf` caught that.

**Test.** `link.TestAStandInAllowsForWhatTheLeaderSentIntoTheCut`, `TestNodesThatCannotConferKeepToOneBudget`.
