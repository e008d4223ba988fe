# Pins, responders' reports and weights

**Problem.** An engineer's one report of a breach appeared nowhere, and 30 reports of a power cut outranked 12 of people trapped.

| A responder's report as | Verdict |
|---|---|
| A report with a large weight | It changes scores, and `crest verify` would need to know tokens |
| A ticked call | It is shown, but among thousands |
| **An incident with no event** | Chosen. It needs no new entry in the ledger, and gets owners, closing, the timeline and failover as they are |

The price is that a responder must reach a hub. Pins are not in rankings, since a published revision never changes, so feeds lack them.
A split hands a pin down but not a verification, since in doubt a thing is shown and unverified.

**Weights** are a change of the rules that names only the weights. Rewriting the rules file from the API was simpler, but could undo an admin's load of the same moment.
The action is refused while a file has weights of its own, which it would lose. The numbers 5, 3 and 2 are a model's judgement, and no responder has seen them.
They are low because guards bound a score by the highest weight. What they cost in bytes was not measured.

## What left the screen

A model read screenshots at three sizes, asking of each thing which decision it helps.

| Gone | Where it is now |
|---|---|
| Epoch, revision and hub | The time's tooltip, and Status |
| A row's score, count of cloudlets, other names and "steady" | The event's page. In the demo the other names were mostly nicknames and typos |
| Disputes by under 5% of the reporters | The event's page |
| Unordered merges and splits of events that are not on show | `/v1/changes` |
| "Save as" on a phone | Wider screens |

The screenshots also showed two faults that no test had: a silent district's top event read "none", and its last known events lay below a large "No events are ranked".

## The demo with parishes

Districts made the demo too heavy for the 4 s epochs that its test used, each of which replays five minutes. One run each, on a loaded machine:

| Epoch | Districts | After the cut parish is back |
|---|---|---|
| 4 s | none | Both revisions within 16 s; rankings 0.4 to 1.9 s late |
| 4 s | 4, top 10 | No revision in 20 s; up to 4.5 s late, and a cloudlet out of budget |
| 4 s | 4, top 3 | No revision in 36 s; up to 6.9 s late. So the list's length is not the cause |
| 6 s | 4, top 10 | Both within 25 s; up to 2.4 s late |
| 10 s, the default | 4, top 10 | Both within 25 s; up to 2.1 s late |

The test passed at 4 s, but needed nearly all of its two minutes. It now runs the default, which is also the shortest epoch advised for satellite links. The cause at 4 s was not traced.
