# Scattered households were pieced into events

**Found by** `TestAFloodedTownIsOneEventWithItsArea`, in 9 runs of 9, once small events were joined by all that their reports say (b98dc58e).
Of 500 households without power, spread evenly over 20 km, ten at a time became an event.

**Cause.** While few reports had come, three to five lay within a kilometre or so by chance, and were 0.1 to 0.6 nats likelier as one wide event. Its ground then took in later ones.

| Tried | Result |
|---|---|
| Link pieces by nearness only in quiet towns | Still fails: each part of that region was a quiet town at first. |
| The same, but for named or compact groups | Still fails. |
| Link no pieces | Passes, and gives up the mechanism. |
| **Reports that lie apart need a place name, or a wide group to join** | Passes 8 runs of 8. |

A least gain was not tried, since among enough households some chance cluster passes any.

**Cost.** A thin outage whose few reports name no place waits until it is found as an area. The night's figures were not measured again.

**Its sibling.** The same mechanism fused small events that name different buildings: 12 rows among 560 made-up troubles, against 4 at 068a042.
Two pieces that each name a building, and share no name, now stay apart. A model tester's script then gave 4.
