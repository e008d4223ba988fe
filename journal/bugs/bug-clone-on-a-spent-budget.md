# A process that started on a spent budget called the hubs one at a time

**Found by** the simulator's seed 60, in a full run of CI at e36c43cb. A cloudlet was counted although its clone had run for 73 s.

**How it showed.** The cloudlet had 12,000 bytes an epoch, and had spent them. Its restart took the reserve. The clone then began with -65 bytes, and never linked.

**Cause.** A log of each hello showed it. The clone's quick rounds passed with nothing sent. After 56 s it had 751 bytes, enough to call all three hubs. But its search had become sparing, and took one address a round. That was a follower's, and the clone was stopped before the leader's turn.

**Fix.** A process that has yet to link calls every hub once, as soon as it can pay for that. One that starts with room does just what it did. This also brings a restarted cloudlet back sooner.

| The leader's place among three addresses | First | Second | Third |
|---|---|---|---|
| Seconds from having room until the clone is found, before | 16 to 17 | 39 to 41 | 64 to 65 |
| After | 14 to 18 | 16 to 22 | 19 |

Those are three runs each, in virtual time. With only this change, seed 60 keeps every promise.

**Cost.** Two more hellos, 270 bytes, once in such a process's life.

**Still open.** A clone that is stopped before its budget has any room is never heard: `clone-on-a-spent-budget`. Letting each new process exceed the budget would break that promise in a crash loop, and was not tried. [Earlier attempts](../a-displaced-original.md) have the rest.

**Tests.** `TestAProcessThatStartsOnASpentBudgetCallsEveryHubOnceItCan`, and the marked `TestACloneIsFoundThoughItsOriginalHasSpentTheReserve`.
