# A row of answers, or a second header, was taken for the header

- **Found by** model testers of the connectors and the clients.
- **It showed** so: Six messages were lost; in two joined files, all 40 rows of the first.
- **Cause:** The best of the first 100 lines won, and all above it was dropped unnamed.
- **Fix:** The first line that is a header wins, and a later header replaces it from there on. Titles are named, and rows of data above a header refuse the file.
- **Tests:** `importer.TestEveryRowIsReadAsItWasMeant`.
- **Cost:** More than four title lines of several cells, or 20 in all, refuse the file. A first try took a row of group names for the header.
