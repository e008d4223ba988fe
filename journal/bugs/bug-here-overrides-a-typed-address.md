# The tick for Here overrode a typed address

**Found by.** A model tester in Chromium.

**How it showed.** With "Ri Lamarre nimewo 7", "Delmas 33 #12" or "12/3 Nguyễn Trãi" as the place, or an English address in the story, the call was pinned at the station. Without the tick, the receipt asked again and again where "số 12 Hùng Vương" and "911 Elm Street" were.

**Cause.** Only the form dropped the tick, and only if the place box had an address in a form that the reader parses. The receipt asked the same parser.

**Fix.** The reader decides, for the API too (`feature/typed_address.go`). The tick yields to any address, to any number beside a name, and to a street or a name in the box. It holds for a room, for a listed place at the site, and for a building of a sort that cloudlets stand in. A number beside a name counts as findable. No list of foreign forms was added.

**Tests.** `feature.TestTheTickForHereOverridesNoTypedAddress`, `intake.TestNothingTypedThatMayBeAnAddressIsPutAtTheStationOrAskedForAgain`. `TestAPlaceInWordsThatIsElsewhereCountsForMoreThanTheTickForHere` was a known bug, and now passes.

**Cost.** A call at the station loses its pin if its story gives a home address, or its box a capitalised word that the lexicon lacks, such as "Cafeteria". The receipt says that the address is used.

**Left.** An unlisted school or church in the box is taken for the station's own, and so is one unknown word in small letters.
