# A pause of one cloudlet lifted a closing for good

**Found by.** A model tester of the core.

**How it showed.** Thirty people at one cloudlet repeated a hoax that was marked false, and two at another passed it on. The first cloudlet paused for
2 s. The partial ranking had the hoax with 2 reporters, the ruling lapsed, and every later ranking had it first with 32. A resolved event came back
likewise when the heavier events were at the missing cloudlet.

**Cause.** A return was judged by the cloudlets that were present, and was for good at once.

**Fix.** A partial ranking still shows such an event and announces it, which is the safe side. But each later ranking judges it anew, until a complete
one has it or 24 epochs have passed. One that lacks it announces that the ruling holds again.

**Test.** `rulings.TestAnOutageLiftsNoClosingForGood` and `TestAReturnIsForGoodOnceACompleteRankingOrALongRunOfPartialOnesHasIt`. The torture's judge
takes the new announcement only for an event that no complete ranking had.

**Cost.** In a fleet that is never complete, a returned event costs one more exchange in each ranking for 24 epochs, and its ruling may be announced
more than once. A cut of over 24 epochs still lifts the ruling.

**Tried and failed.** Letting the last known counts stand in for the missing cloudlets was rejected on paper: it hides a real return for as long as
any cloudlet is away.
