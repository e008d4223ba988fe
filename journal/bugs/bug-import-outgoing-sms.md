# A hotline's own messages were saved as the citizen's

- **Found by** a model tester.
- **It showed** so: a row of Type "Sent" marked a trapped caller all clear.
- **Cause:** The direction was only kept from being a tag.
- **Fix:** A row whose type or direction says that it went out is bad, and is named.
- **Tests:** `importer.TestAHotlinesOwnMessagesAreNotItsCallers`.
- **Cost:** The import of such a file exits with 1, with the received rows saved.
