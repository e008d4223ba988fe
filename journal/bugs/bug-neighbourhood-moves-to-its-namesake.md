# A neighbourhood's flood is drawn at a far listed namesake

- **Found by** a model, while it worked on far pins. It is open.
- **It shows** so: Twelve people in an unlisted neighbourhood write "Garza is flooded", without pins. The row is drawn at the listed town of Garza, 80 km away.
- **Cause:** A listed town that a report gives places it, unless the report says "here".
- **No fix is possible from the reports.** Twelve evacuees from that town send the same texts to the same cloudlet. Their row must be at the town. Listing the neighbourhood tells the two apart.
- **Test:** `events.TestANeighbourhoodsFloodStaysAwayFromItsListedNamesake`, marked `neighbourhood-moves-to-its-namesake`.
