# A caller's later word missed its row

`calls.TestALaterWordReachesItsCallFromAnyCloudlet` failed once on a loaded machine, and nobody knew why.

## The failure was the test's

It read the hub's index without waiting for it to take in the last entry. With 150 ms of sleep before each entry, two of its six seeds fail with the same message. It now waits, and checks all that it did.

Three guesses were wrong first. Each was tried by planting the delay that it needed:

| Guess | Planted | Result |
|---|---|---|
| The test's two clocks drift, so a word seems older than its call | 2.5 s and 8 s before the first step | Passed |
| The test stops while words wait behind its sentinel | 400 ms before each frame | Passed |
| A race between the scan and the hub's news | Random sleeps at six points, about 60 runs | Passed |

## But the system had three faults of its own

That test takes turns by hand, so it could not find them. `alarm.TestEveryWordThatGoesWithACallReachesItsRowThroughAnyFault` runs real alarms and a real leader in virtual time, through cuts, restarts, failovers, failing reads and hung commits. Its model is one sentence: a word is in a row if its sender called within the span.

| Fault | Found | Fix |
|---|---|---|
| A caller was noted as known before the log was searched for their words. If that read failed, they were never named or searched for again. | 4 of the first 12 seeds | Such callers are kept as *unsought*, and the scan tries them again. |
| After a restart, reading an old report again recalled callers only up to that report, and marked the recall as done. Words just before a call at the same cloudlet then stayed behind, and the hub took that cloudlet to know. | 2 of 700 seeds | The recall goes up to the scan's position. |
| An entry is stamped before it is committed, so a call in a commit that hangs never counts as late, while the hub finishes with the names that it needs. | By reading | The hub finishes with no names while a commit hangs. |

A fourth came from reading, and no seed shows it: a report that was being read again could be struck off just after news had put it back.
With the fixes, 800 further seeds passed. The test keeps ten.
