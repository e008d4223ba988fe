# 12 1/2 Elm St is drawn on 12 Elm St

**Found by** a model tester, with `half_number_ignored`. The call keeps its words, but its place and position are those of 12 Elm St.

**Cause.** The book and the call both dropped the fraction. The book dropped letters too, so a call from 33-A could be drawn on 33-B.

**Fix.** The fraction or letter is part of a house's number (`streets/number.go`). A letter falls back to the plain number, since it may name a door.
The first version listed 77A under 77 as well, and the property test put a call from 77B on it.

**Tests.** `streets.TestACallIsPutOnTheHouseWithItsFractionOrLetter`, `TestACallIsNotPutOnAHouseThatOnlyPartOfItNames`.

**Cost.** A call with a fraction stays unplaced until `crest addresses` has been run again.
