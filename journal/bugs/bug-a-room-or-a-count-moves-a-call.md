# A room unpinned a call, and a party's number changed its house

Models found both, and left marked tests for them.

- **"Cafeteria", with the tick "Here",** lost its pin. A phone gives the word a capital, so it passed for a name. The rooms of public buildings, in three languages, are now no names [if they stand alone](bug-here-pins-a-motel.md). `feature.TestTheTickForHereOverridesNoTypedAddress` shows it. Any other word with a capital may be a town, and still unpins.
- **"we are 4 107 Oak Street"** was the house "4 107". A number after "we are", "there are" or "somos" now counts people: `address.TestANumberThatTellsOfSomethingElseIsNoPartOfTheHouse`.
- **Still open:** "12 Oak Street Pellam". Without a gazetteer's entry, nothing tells that town from the "Spur" of "413 Crane Road Spur", and `TestWhateverIsTypedInAnAddressKeepsItApartAndStaysInItsName` wants any coined word to part two houses. A second row is the safe side.
