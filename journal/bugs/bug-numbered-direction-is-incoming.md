# A hotline's messages passed for the caller's if their direction was a number

- **Found by** a model tester.
- **It showed** so: A row with Direction 2, "A boat is on its way", was saved as the caller's last word.
- **Cause:** Only words such as "Sent" were known, and each program gives its codes its own meanings.
- **Fix:** A file with a code for the direction is refused until `--incoming` says which code marks a citizen's message.
- **Tests:** `importer.TestAHotlinesMessageWithACodeForItsDirectionIsNotItsCallers`.
- **Cost:** A log with a phone, a Type of one digit and no place needs `--incoming any`. Beside a place, such a Type is taken for the incident's.
