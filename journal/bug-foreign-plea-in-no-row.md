# Foreign pleas were in no row

A model tester found it with `pleas/foreign_plea_in_no_row`. Four of twenty vanished.

**Cause.** One known word, such as "gas" or "water", gave a kind, and a text with a kind was not listed. German nouns passed for names.

**Fix.** An unread text is listed whatever its kinds. So is one in which half of the words, as typed, are unknown. Still open: a text mostly of words that English has too, such as "Mein Kind ist im Wasser". Counting words cannot tell that from English with names; it needs a detector of languages.

**Test.** `TestAnUnreadPleaHasARowWhichItsAddressFills`.

**Cost.** More unread rows, and their bytes. Not measured.
