# A danger under another name, and a cell's comment, were passed over

- **Found by** a model tester.
- **It showed** so: a yes under "¿Vida en peligro?" made no call, and a workbook's comments and links were not named.
- **Cause:** Danger had three names, and only cells' values were looked at.
- **Fix:** Every column whose name asks about danger counts, in a JSON list of objects too. One that is turned round refuses the file, as does a danger or `location.latitude` in crest's own form, which ignored them. Comments, links and the values beside a JSON envelope's list are named.
- **Tests:** `importer.TestAYesToADangerInAnyWordsIsACall`, `TestWhatIsAttachedToACellOrBesideAListIsNamed`.
- **Cost:** Names are matched by words, so a question with none of them is still only listed as ignored. A plain JSON row's `location.latitude` was already read.
