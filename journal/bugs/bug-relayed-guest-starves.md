# Two guests of a small link were both left out

**Found by** a model tester, with `relayed_guest_starves`.

**Steps.** Use five cloudlets behind 600 ms links, with epochs of 10 s. Make p0, p1 and p2 neighbours, and give p2 a budget of 12,000 bytes.

1. Cut the uplinks of p0 and p1.
2. Save about 50 reports and one plea at each cloudlet in each epoch.

**How it showed.** In three runs of three, both guests were missing from every later ranking. In two runs, one guest's pleas stalled too, once for 90 s, until the run ended. One guest alone counts in every ranking, as do two behind a large budget.

**Cause.** `emitGuest` drops whatever exceeds the host's room for photos, which was about 2,000 bytes here. A trace showed resent rankings and bare acknowledgements taking each byte as it came back, so no larger datagram ever fitted.

**Fix for calls.** For two epochs after a guest's call is dropped, guests' rankings and photos leave room for one whole datagram. `link.TestAGuestsCallsPassRankingsThatOverfillItsHost` shows it.

**Failed attempts for rankings.**

- "Try an order among guests' data when their host is short of room" had the second guest give way to the first. Both stayed out in four runs of four, since acknowledgements alone filled the room.
- "Put guests' acknowledgements in that order too" left both out again, and held up two of six pleas in both runs.

**Open,** as `two-guests-starve-each-other`. A guest takes each drop for a loss, and sends more. The host would have to tell the guest how much room it has, which is a new message.
