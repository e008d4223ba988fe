# An event that returns after 2,048 others have faded gets a new ID

- **Found by** a model, as the limit of [an earlier fix](bug-ids-move-or-lapse.md).
- **Cause:** A step is a function of its state, which every step sends to every hub. It knows a faded event only by an entry there.
- **Open.** No state of bounded size can know any number of events again, and one that grows stalls the hubs, [as the closings did](bug-closings-fill-the-state.md).
  The old ID keeps its meaning, and an event that a ruling binds is never forgotten.
- **Test:** `events.TestARankedEventGetsItsIDBackAfterThousandsOfOthers`, marked.
- **Tried:** Entries in outline raised the bound from 512 to 2,048. Lifting it passed the test, but each event that was ever ranked then added 260 bytes to every later state: 5.3 MB after 20,000,
  with no end, for each hub to store and receive twice an epoch. An archive beside the state, which steps could ask, was not built.
- **Outcome:** Fixed by such an archive, the [register of IDs](../register-of-ids.md). The test is no longer marked, and also checks that the state stops growing.
