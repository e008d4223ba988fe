# Real calls in a drill's index

A drill's board showed a row as real by one rule, and ordered it by another. [The bug](bugs/bug-real-calls-behind-actors.md) left a man who was not breathing behind 30 actors.

The ledger knows which messages are real, and its answer can change as cloudlets report when they heard of the drill. The index orders the rows and logs their changes, and may depend only on its journal.

| Option | Outcome |
|---|---|
| Add the points as a row is shown | Rejected. Pages are read in the index's order, and `since` would still miss the change. |
| Let the index ask the ledger | Rejected. Two hubs that sort at different times would differ. |
| Let the leader mark every message as it comes | Rejected. A cloudlet's calls may come before its progress is committed, and the ledger then takes its actors for real. The mark would stay. |
| Mark each item of a real sender | Rejected. A row of over 50 items weighs only its new ones, and a crowd's row needs a count. |
| Mark the message where its realness is sure, and count real parts in each row | Chosen. |

A message gets the sign `NoDrill` in one of three places:

- Its cloudlet gives it, for the sender's own word, or for a report from before the form said "exercise".
- A switch into a drill gives it to the real messages that it carries. A switch out of one takes it off.
- The leader gives it to a copy that a carrier brings, since only the hubs know that its cloudlet is away. That cloudlet's own reading replaces the copy's.

`scene.Sort` marks each part of a sender who has such a message. A row counts those parts, so no correction takes the points away. One of a crowd makes it real only by a message of that row.

The sign also used to reach the rules that ask whether a correction names another danger. `Sort` now takes it off first, so a drill's rows are those of the next operation.

**Wrong guess.** The cloudlet's mark seemed enough. But a bundle's calls reach the hubs as a carrier's copies.

**Cost.** Taking in 100,000 calls took 7.6 CPU-s, and 7.2 before, in one run each on a busy machine.

**Not done.** The board and the switch still ask the ledger, which is the safe side while a cloudlet's progress is unknown. So a row can show as real without the points: one that only a hub which was cut off has brought home as a copy, or one that an earlier release has sent.
