# Making each ruling once

Four ways to get a wrong ruling were found by using the board: a double click on Undo undid the undo;
two commanders who resolved one event made two rulings, so that one undo did nothing; a ruling sent
to a frozen hub and then cancelled was recorded when the hub thawed; and the next person at a shared
tab ruled under the last one's name. The board already sent an idempotency key, which helped with none
of them: a key recognises the same request, and these were different requests.

| Fault | Options | Chosen |
|---|---|---|
| The same decision twice | A 409; or a 200 with the first ruling | 200. A script that resolves twice keeps working, and the board can name who was first. |
| Two different decisions at once | Refuse if any ruling came in between; or only one on the same subject | The same subject. With twenty commanders the first would refuse most rulings. |
| A frozen hub | Abort the request; undo it afterwards; give it an expiry | An expiry. The bytes already lie in the hub's socket, so aborting changes nothing, and an automatic undo may come after a ranking has followed the ruling. |

The expiry has a second use. Once it has passed, sending the same request with the same key can only
return the ruling or a refusal, so the board needs no other call to learn what happened. It sends to
whichever hub it follows until one answers. With three real hubs under TLS, a ruling confirmed just
after the leader was killed was recorded once, 1.2 to 1.3 s later (five runs, on a loaded machine).

One window is left. A hub that freezes after checking the expiry and before passing the ruling on can
still record it. Every board then marks the event at once, since the stream carries the waiting rulings.

The checks are in the ledger's `decide`, so that all hubs agree. That has a price: a hub that replays
log entries of the first release must decide them as that release did, or it would drop a duplicate
that the others hold. Only commands with conditions get the new checks.

A confirmation for every Undo would have ended the double click, but makes the one urgent correction
slow. Instead the undo's own message has no button, and undo buttons ignore a click for a second after one.

## What a dismissal covers

A day's cut is revised one window at a time, so one event can be announced as late several times. A
dismissal that hid the ID for good would hide 200 more reporters found a minute later. Comparing times
would depend on which hub's clock stamped the ruling. So the ruling holds the number of the last
announcement that its author had seen.

Every revision that adds a straggler announces the events that only it hears, and most of those are
in the live ranking a moment later. The API lists them all until they are dismissed. The board gives a
card only to those that no live ranking has shown, or commanders would learn to ignore the colour.
