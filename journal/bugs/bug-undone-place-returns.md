# An undone place came back while a gazetteer spread

- **Found by** a model tester of the operator's tools.
- **It showed** so: For as long as the new file travelled, calls lay at a position that had been undone, 75 km off.
- **Cause:** Vocabularies were ordered by when the hub first saw them, so going back to an earlier one left the undone one the newest.
- **Fix:** They are ordered by when they were last in force. A transfer also stops if its gazetteer is taken back.
- **Tests:** `rounds.TestAnUndonePlaceStaysUndoneWhileAGazetteerSpreads`.
- **Cost:** None.
- **After a restart**, a cloudlet read calls by the last vocabulary that it had been sent, even an undone one. Its cache now names the one in use. `cloudlet.TestARestartReadsByNoVocabularyThatWasUndone` shows it.
