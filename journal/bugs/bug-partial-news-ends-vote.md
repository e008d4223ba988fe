# A pet's safety, the rescue of some, or "when ..." ended a standing trouble

- **Found by** a model tester of the rulings.
- **It showed** so: "The cat is safe with us", "Two were rescued" and "Text me when the power is back" ended their senders' votes, and marked calls all clear.
- **Cause:** Any pronoun was taken for who was saved, news of nobody freed everyone, and one person spoke for several. "Son" was read as a Spanish verb, so "my son was rescued" freed a whole family. A witness's own safety freed those whom they had reported.
- **Fix:** `scopeOf` reads whether good news is asserted, and whether it is of a part, a thing or a climb to the roof. `People` tells one from several, and theft from violence. A witness is set apart from the trapped.
- **Tests:** `feature.TestGoodNewsOfAPartOrOfLaterEndsNothing`, `TestGoodNewsOfAnotherThingOfOneKindEndsNothing`.
- **Cost:** Fewer all-clears are heard: "the kids who were on the roof are safe" and "two were rescued", after two were trapped, end nothing. 45 of the corpus's 1,978 disputes became asides. A vote on a crime takes one more byte.
- **Tried and failed:** The goal of 2% at first sight. Three fresh sets of 80 misleading remarks, each scored once and then used to mend the rule, lost 4, 9 and 2 votes; 42 of 46, 39 of 41 and 40 of 43 all-clears were heard. The rule's author, a model, wrote them. Refusing every denial of a crime lost true ones. `TestGoodNewsOfAnotherPartOfOneTroubleEndsNothing` shows what is left.
