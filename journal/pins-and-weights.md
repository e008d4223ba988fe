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
