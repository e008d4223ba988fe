# An even flood was learnt as two

**Found by** a property test, in one draw of 3,000.

**How it showed.** 200 pins along 6 km made two events.

**Cause.** Chance had left a gap of 470 m. Two spots connect only if each is among the other's twelve nearest.

**Fix.** `acrossChanceGap` joins two grounds of a flood or the like if the gap is under 600 m, has room for at most 20 pins, and both sides are dense up to it. My first bound was 18, which this draw missed by half a pin.

**Cost.** Two such floods with sharp edges that near are one row, unless each has a name of its own. Their pins do not differ from this draw's.

**Test.** `learn.TestAFloodIsOneEventHoweverItsPinsFall`. The new rate was not measured.
