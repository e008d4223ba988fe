# A decision came home, and its call never did

**Found by.** Torture, seed 92021: 21 of 218 decisions made at cut-off nodes were in no row. The judge was taught to excuse 20, whose call's log was lost. One was left untraced.

**The trace,** from the hub's journal of calls. A phone called at p001 and wrote at p002 in the same second. The cut-off hub h2 had both, and its staff closed the row that the second message headed.
That decision is entry 168. The call is entry 208, and only then could p002 learn that its message mattered. But the leader was killed 0.6 s after p002 had linked to it, p002 then
[knew no leader's key](bug-leader-unknown-to-a-cloudlet.md), and its disk was emptied a minute later. So all 21 are one kind: a decision names messages by their keys, and nothing brought the messages.
It is a loss all the same. A node that had the plea came home, and told the hubs only that it had closed something.

| Option | Verdict |
|---|---|
| Excuse it, as for any report of a lost disk | The plea and the decision both exist, and no commander can see either |
| Show the decision in a row without words | It tells a commander nothing |
| Bring home every message that the node has seen | Doubles the bytes of a partition's calls, on the link that has just come back |
| Bring every message that the decision covers | A flood's row has 1,000, and a decision must fit a budget of 12,000 bytes |
| **Bring the message that heads its row** | Chosen. It is at most one call long |

The copy loses to any reading that the cloudlet sends. It has no event, since the node's may be provisional.

It also does the job of [two earlier mechanisms](bug-decision-on-repeats-in-no-row.md), which matched decisions to a crowd's and a flood's counts. Those are deleted, with a table that took a write for every witness.
In exchange, a repeat that comes both ways counts twice in its flood's `calls`, and a witness that comes both ways has a row beside the crowd's.

**Not covered.** The row's other messages, and the other rows of a decision on many, still go with a lost disk.

**Test.** `calls.TestADecisionThatWasMadeApartIsInARowWhateverComesOfItsCall`.

# An address after a grave second message

"We are trapped", "My mother cannot breathe" and "18 Cypress Lane" made three rows, and the first showed nothing of the address. A crew that owned it was not told.

Joining the two pleas was rejected: at a shared device, the address would then be pinned on a stranger's call. The address is now shown in each of the device's last rows that lack one, back to the first
that has a place, is closed or is over. It opens them, and fills none. Test: `alarm.TestAnAddressAfterAGraveSecondMessageIsShownInBothRows`.

# The two deleted tests

That change also deleted the two tests of decisions on counted calls. Put back unchanged, both failed: the crowd's row lacked the decision, and a flood's went to the wrong row.
A quote that staff have closed, and that a count stands for, now makes no row. Its decisions show beside the count, and set no state there. That costs a write for each counted witness. The tests are in `calls/counted_test.go`.
