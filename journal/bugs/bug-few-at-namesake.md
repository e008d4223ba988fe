# A fire with few witnesses at a namesake had no row

- **Found by** a model, while it tested the fix for [scenes taken for hearsay](bug-scenes-taken-for-hearsay.md).
- **It showed** so: Two or three people pinned a fire at a second store of one name. It was only `unresolved`, and the first fire was drawn around both, or its ID moved to the second.
- **Cause:** Learning took them for wrong pins of the other fire, while matching took the name to recur and counted them for neither. The ID went to whichever group was heavier.
- **Fix:** Two senders who pin one building together are a scene, which nothing adopts (`mayBeNamesake`). Once a name has two, a lone pin is a third. Pins that are adopted, as for
  an address or a public trouble, do not make their name recur. An ID stays with the reports that it was ranked with.
- **Test:** `TestAFewWitnessesAtANamesakeHaveTheirOwnRow`.
- **Cost:** A couple who tell of a market's fire from home get a row, where they were `unresolved`.
