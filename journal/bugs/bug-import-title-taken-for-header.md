# A title row was taken for the header

- **Found by** a model tester of imports.
- **It showed** so: The callers' names were saved as the texts, and no call arrived.
- **Cause:** Any upper row with one word for a text won over the row that named the most fields.
- **Fix:** A row yields to the next one if that names clearly more fields. Pairs such as "Shift,Night" above a wider header are titles.
- **Tests:** `importer.TestNoTitleIsTakenForTheHeader`, `TestNoFirstRowIsTakenForTheHeader`.
- **Cost:** A first row of answers that names two more fields than its header is taken for the header; the output lists the title.
