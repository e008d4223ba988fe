# The feeds' `latest_text` was an older message

- **Found by** a model tester of the connectors.
- **It showed** so: It said "We have been rescued" for a family that was trapped again.
- **Cause:** It was the newest of four history items whose text differed from the row's.
- **Fix:** The row keeps the place of its newest message.
- **Tests:** `calls.TestLatestTextIsTheNewestMessage`.
- **Cost:** None.
