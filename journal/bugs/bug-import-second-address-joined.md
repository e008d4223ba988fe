# The caller's whereabouts were joined to the scene's address

- **Found by** a model tester of imports.
- **It showed** so: Three households were placed at one shelter, as one event.
- **Cause:** Every further column for a place counted as more of the address.
- **Fix:** Only a column whose name is made of words for the scene is joined, and it outranks the others. They are named as left out.
- **Tests:** `importer.TestOnlyTheScenesColumnsMakeItsPlace`.
- **Cost:** A second column for the scene under an unusual name is left out, with a note.
