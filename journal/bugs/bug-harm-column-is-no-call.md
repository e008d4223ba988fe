# A yes under "Anyone hurt?" made no call

- **Found by** a model tester.
- **It showed** so: The column was named as ignored, and the import exited with 0.
- **Cause:** Only names that speak of danger, being trapped or rescue were questions of danger.
- **Fix:** `reportfile/harm.go` also knows questions of harm, of urgency and of being safe, each with the answers that alarm. A row with a harmless answer keeps its id.
- **Rejected:** Refusing such a file. `--column danger=` takes one column, so the user would have lost the others.
- **Tests:** `importer.TestAYesUnderAnyQuestionOfHarmIsACall`, `TestAHarmlessAnswerKeepsItsRowsID`.
- **Cost:** An "Urgent" pothole is a call. Names are matched by their words, so a question in other words is still only named as ignored.
