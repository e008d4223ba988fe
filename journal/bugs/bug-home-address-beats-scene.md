# A call was drawn on its sender's home, who was trapped elsewhere

- **Found by** a model tester, with `home_address_beats_scene`.
- **It showed** so: "My address is 120 Magnolia St but we are trapped at the church" was put on that house. So was "mile marker 12 Levee Road" on number 12.
- **Cause:** Only the one word before the number could disown an address, and only a place with a name could rival it.
- **Fix:** An address that is given as a home or an earlier place is used only if every other place in the text can be part of that house (`mayBeAwayFromHome`). The list is of a house's parts, so an unknown place leaves the call unplaced. A number directly after a numbered thing is that thing's.
- **Wrong turns:** Asking that of every address would unplace "We are at 120 Magnolia St, dad is in the car". The first version took any "to my" for a place, and so "up to my chest".
- **Tests:** `streets.TestAHomeOrAnEarlierPlaceIsNotDrawnForATroubleElsewhere` and `TestTheNumberOfAnotherThingIsNoHouse`. Both fail without the fix.
- **Cost:** "I live at 120 Magnolia St, we are stuck in the car" now has no position. The words are mostly English, and the numbered things are a list, which another noun can miss.
- **The first version** also unplaced "in my apartment", "out of her oxygen" and "collapsed building 100 Magnolia Street". Another model tester found that, with `home_address_unplaced`.
