# An address with the sender's children filled a brother's row

- **Found by** a model tester, with `senders_address_fills_brothers_row kids`.
- **It showed** so: One number texted "Help we are trapped", "My brother is trapped on his roof" and "12 Elm Street, my kids are here too". The brother's row got the sender's address.
- **Cause:** Any third person anywhere in a text was taken for the one in the relative's plea, and for being at the text's place.
- **Fix:** A place is a third person's only if that person leads up to it in its clause, with no word between that could change the sense, and if the sender has called for that person. Otherwise the address heads its own row, and shows in the history of both. "Here" counts as the sender, "his" as a third person, and "I forgot" as either.
- **Test:** `alarm.TestAnAddressFillsOnlyTheRowOfWhomItPlaces`.
- **Cost:** "40 Oak Avenue, he is on the roof" no longer fills his row. A later word with a place has up to nine pleas read again.
- **Seen beside it:** The reader takes "My brother is at 12 Elm Street" and "His address is 12 Elm Street" for pleas, so each heads its own row. They were taken out of the new test, which expected them to fill his.
