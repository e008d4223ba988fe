# News of one person ended a report about another

- **Found by** the reader's own measurements: "elle est rentrée" ended "mon fils a disparu". Of 45 new conversations, five more went wrong, all in this way.
- **Cause:** The rule that "she" is no son was off for every glossed language, since Creole and Vietnamese have one word for both. It also lacked the Spanish "él".
- **Fix:** A glossary says whether it tells the two apart. "Él" is known by its accent, or by a next word that no article has.
- **Test:** `train.TestIndirectWordsThatTrainingNeverSaw` now allows no such ending, of 225. 33 of them were written after the fix. All are model-written, so they show no more than that the rate is low.
- **Cost:** No all-clear of the tests is lost.
