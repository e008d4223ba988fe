# After a switch, no cloudlet counted until the whole gazetteer had come again

- **Found by** a model tester, with 30,000 places on links of 64 kbit/s.
- **It showed** so: An admin loaded a gazetteer and started an operation. Every ranking was empty for minutes. A cloudlet that had missed one new place was left out as long.
- **Cause:** The next operation kept only the first and the last rules. The hubs then knew nothing that the cloudlets held, to read by or to send a difference from.
- **Fix:** The ledger keeps the last 32 versions that say how reports are read.
- **Wrong at first:** A vocabulary's name depends on its rulings' numbers and epochs, which a switch gives anew. The switch now records the old ones. And the first try gave those versions only to the rounds. On real processes every ranking then failed, since a step may name only rules that are among the ledger's editions.
- **Test:** `ledger.TestTheNextOperationKnowsTheGazetteersThatCloudletsMayHold`.
- **Cost:** Those gazetteers stay in a hub's memory. A ruling's note is not kept, so a cloudlet that is behind, and holds a place that was added with a note, still gets the whole.
