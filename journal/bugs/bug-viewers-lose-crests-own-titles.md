# Viewers lost the titles that crest gives incidents

- **Found by** a model checker, reading the changes to redaction.
- **It showed** so: "Report from Engineer 2" and a bare "E-26" read "Other incident at [name]".
- **Cause:** Redaction replaces a title whose words it cannot explain, and it knew only the titles of events.
- **Fix:** `api.redactSubject` tells these two by the incident's ID. An author stays if it is one word or a call sign of everyday words, and is "[name]" otherwise.
- **Test:** `api.TestAViewerReadsCrestsOwnTitlesWithoutFullNames`.
