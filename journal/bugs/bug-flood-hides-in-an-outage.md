# A town's flood vanished into its power outage

**Found by.** A model tester who used crest as an agency would, with `agency/flood_hides_in_an_outage`.

**How it showed.** Three in ten of the flooded added "and the power is out". The flood's 240 reporters were merged into the outage, whose owner was the utility's liaison. No ruling could part them.

**Cause.** There were three, and the tester's reading had found the first.

- `kinship` added odds for each report that mentions both kinds, without limit.
- `wide` compares a group with the sample's usual event. Where the only events are a flood and an outage, those are the usual, so a group with a spread of 600 m was not wide. It was then judged as a building with several troubles.
- A group takes pins of any kind that is already a twelfth of it. So one mixed seed drew in both troubles, even if nobody mentioned both.

**Fix.** `learn/troubles.go`. Two heavy or ground-covering groups of unrelated kinds never join, and are `apart` for the catalog too. After all grouping, any group that holds two such troubles is divided.
A flood or the like takes no pins of unrelated kinds. An ID whose counted reports surely tell of one kind is not handed to a group of an unrelated one (`wouldChangeTrouble`).

**Test.** `events.TestTwoHeavyUnrelatedTroublesAreNeverOneRow`: any two of four troubles, over a town or at one school, with up to 60% telling of both.

An entry that an earlier release made of two troubles keeps its ID, and so its owner, with the kind that titled it (`learn.TestAnEntryOfTwoTroublesKeepsItsIDWithItsKind`).

**Found on the way.** Those who wrote the town's name could make a second flood on the same ground as those who did not. An area now takes a group of its kind that has about its own ground (`shareGround`).

**Cost.** A fire and a gas leak at one school are two rows once each has eight reports of its own. [The scores](../hard-rules-after-learning.md) are level.
