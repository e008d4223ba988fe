# Ranking and taking calls while cut off

## The problem

With its uplink cut, a shelter could not read "Man not breathing in the shelter gym", which its own cloudlet had saved. A hub that was partitioned with half the fleet showed no new ranking, and none of their six calls.
The answer had to be the same step, the same board, and decisions that come home, without a second copy of any of them.

## Options

Only the last of each table was built, so there are reasons here and few numbers.

| How a node ranks | Why not |
|---|---|
| Pull the members' raw reports, and run `crest rank` | The text of a daily load is 12 KB an epoch, which is a whole small budget. Photos, calls and the board would each need a second server. |
| Let the minority lead, and merge ledgers afterwards | Two published rankings would have one name. |
| Copy the ledger, and go on from the copy | A cloudlet has no ledger, so there would be two mechanisms. |
| A *desk*: the hub's own rounds, gallery, calls and API, over a branch that starts from a seed | Chosen. A lone cloudlet links to its own desk over loopback, so it is only the smallest mesh. |

A hub's seed is its last state and rules. A cloudlet holds only the view that it matches by, so it turns that back into a catalog, and its merges and closings into rulings.
The first review of the reports gives the titles back. The first step records the seed, so `crest rank` can repeat a branch.

| How a cloudlet reaches a desk | Why not |
|---|---|
| The desk answers the search for a leader | A far election would lose its quick takeover, and the memo, the clock and the book would each have to know who was asking. |
| A second link *aside*, with another first byte and Noise prologue | Chosen. The search goes on untouched, and the second uplink writes nothing but a scratch folder. |

Both links spend one account upward. Downward, two senders share a budget and cannot talk, so each has half. A desk spends nothing until the cloudlet has said what it has lately received.
A leader leaves the other half for as long as the cloudlet's packets carry a flag, which is for a window after the link aside, and across a restart. Telling the leader once, by a message, failed the fault test: a link that resumed spent its whole budget before the message came.
What a leader sends into a cut is unknown to all others, and is allowed a quarter of the budget. It [can be more](bugs/bug-stand-in-overspends-after-cut.md).
The two links share the cloudlet's ports. With a socket each, the link emulator gave one link's replies to the other.

Cuts aside are reckoned from the log's stamps, and remembered for that link alone. A cloudlet shifts the desk's times by the difference of their clocks, so a hub that restarted alone with a wrong clock still counts the right reports.

## What comes home

A decision is written to an outbox before it takes effect. The ledger takes it once by its key.

*A wrong guess:* the existing `After`, the latest decision that a maker had seen, would do for conflicts. It is one number. A shelter that acknowledged at 10 and closed at 12 seemed to have seen the centre's reopening at 5.
Decisions across a cut now list the keys that they saw.

A provisional ID has a random series of 40 bits. The node sends home the event's title, kind and place, and the leader asks which event would count a report of that.
The announcement is added after a step and recorded in it, so `crest verify` repeats it. A ruling would have done too, but each would be a new edition of the rules.

## What went wrong

| Seen in | What | Fix |
|---|---|---|
| A torture with 5 s epochs | A new branch took each whole log for uncounted, and ranked its history again, 380 s back. | A branch owes no past epoch. |
| 5,000 reports at a lone cloudlet | The first page said "No open calls" for over a second. | It waits for its calls, or says that it is still reading. |
| The same with 60,000 | 11,000 calls took about 30 s, the newest last. A month would take half an hour. | A desk gets only the day before the last counted report, and all since. |
| A cut of several windows | An event that came and went led nowhere. The revisions that found it came before any Learn had its cloudlet, and it had faded by the next. | A revision needs no Learn, and faded events are searched too. |
| The torture, in two runs of eleven | Staff decided on a crowd's call that reached the hubs only as a count in another message, so no row showed the decision. | The index knows which message counts each such call, and shows the decision there, without its state. A flood's repeats have no origins, so this [does not cover them](bugs/bug-decision-on-repeats-in-no-row.md). |
| A cloudlet killed just after a staff answer | Only a desk passes an answer on, and none opened until the page did. | It opens at a start if an answer has yet to go home. |
| Reading `giveWay` | A hub that sets its folder aside would have lost its outbox. | That file stays. |
| The torture's judge | It wanted each decision in exactly one row, and 11 of 290 were in two to seven. The hubs knew those senders' words at other cloudlets, and so sorted the same messages into more rows. No row had one twice. | The check was wrong. It now wants each decision at every hub, and once in a row. |

## Tokens

No revocation reaches a hub in a minority, so its named tokens expire after a week, which is the longest cut that the targets plan for. A shorter time would lock commanders out of their calls.
The week runs on the process's own clock, and so begins again at a start: by the wall clock, one wrong date would lock everyone out. The settings' token stays, as the way back in.

The commands put a cloudlet's token under TLS whenever it leaves the machine. They cannot verify a certificate that the cloudlet made itself, and never fall back to plain HTTP, which anyone on the way could force.

## Bundles

A bundle is the export that already counted once, with the outbox and a signed manifest. A neighbour does not know the fleet's keys, so it passes the decisions on with their signature, and a hub checks that.
A hub has no log. Making it a producer would have added a member to every ranking, so it sends the lines down to a cloudlet, and [custody](custody.md) does the rest.
