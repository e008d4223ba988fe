# A bridge's collapse and its injured made three rows

- **Found by** a model tester of reading and grouping, at a0d66152.
- **It shows so:** Witnesses pinned "Pelican Bridge has collapsed", 6 km from their cloudlet. Unpinned reports of "Many injured on Pelican Bridge" followed. The ranking had three rows, at e18de01c too.
- **Cause:** Not traced.
- **Open.** No fix was tried, for lack of time.
