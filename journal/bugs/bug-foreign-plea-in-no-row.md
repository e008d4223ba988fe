# Foreign pleas were in no row

A model tester found it with `pleas/foreign_plea_in_no_row`. Four of twenty vanished.

**Cause.** One known word, such as "gas" or "water", gave a kind, and a text with a kind was not listed. German nouns passed for names.

**Fix.** An unread text is listed whatever its kinds. So is one in which half of the words, as typed, are unknown.

**Test.** `TestAnUnreadPleaHasARowWhichItsAddressFills`.

**Cost.** More unread rows, and their bytes. Not measured.

**Second fix.** "Mein Kind ist im Wasser" still vanished, since English has most of its words. `feature/unglossed.txt` now lists the commonest words of 23 languages. A text is listed if over a third of its words are one language's, and some are unlike ours. Of the 20 model-written pleas in `TestAForeignPleaInWordsThatEnglishHasTooIsNoticed`, 11 were missed before. The rule's first form missed one, and was widened.

**Its cost.** Of 55,289 real messages, 501 were taken for foreign before, and at most 520 are now.
