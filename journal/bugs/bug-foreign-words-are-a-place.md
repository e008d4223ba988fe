# The first words of a foreign text were its place

- **Found by** a model tester, in a browser.
- **It showed** so: a German plea had the place "Wir sind auf dem", which titled its scene. An Arabic one did likewise.
- **Cause:** The reader takes unknown words for a name. Only a later word lost that as its building, and no message lost it as its place. Two ticked pleas that began alike could even share a scene.
- **Fix:** A text in an unknown language keeps a place only if that is an address, is in the gazetteer, names a sort of place or was typed in the form's box. Its scene is otherwise titled by its text.
- **Test:** `alarm.TestTheWordsOfAnUnknownLanguageAreNoPlace`.
- **Cost:** A building that such a text names, and that the gazetteer lacks, joins no scene.
