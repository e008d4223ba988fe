# A viewer read a caller's first contact

- **Found by** a model tester of the calls.
- **It showed** so: After a second contact, the first showed in the row's text.
- **Cause:** The text was scrubbed only of the row's newest contact.
- **Fix:** Every text of a row is scrubbed of the contacts of all the messages that the row quotes.
- **Tests:** `api.TestAViewerGetsNoContactOfAnyMessage`.
- **Cost:** None.
