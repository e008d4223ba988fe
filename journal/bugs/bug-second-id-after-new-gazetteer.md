# An event got a second ID after a new gazetteer

- **Found by** the torture, on seed 77501, whose record was lost, and then by a property test.
- **It showed** so: A revision founded "Podquojom Hall" beside the faded "Podquojom", and rankings alternated between the two IDs.
- **Cause:** A gazetteer reads an alias as its place's name, so the same words have a key for each vocabulary. Entries were translated only in the step in which
  the vocabulary changed, and only by the rules' own. That missed events that a restore or a past epoch added afterwards, past epochs that are read by later words, and
  cloudlets that still read by an earlier gazetteer. Two readings in one sample also formed two groups.
- **Fix:** A listed phrase carries its aliases, so every step can tell which names are the same words. They form one group, and an entry gains those that it lacks,
  unless one vocabulary gives both. An event whose place is no longer listed keeps its aliases.
- **Test:** `events.TestAnEventHasOneIDThroughOutagesRestoresAndNewGazetteers`. It failed on 149 of 400 seeds, and then passed on 1,500, and on 1,000 with closings and crowds.
  That this was the torture's own case is inferred from the names.
- **Cost:** A pass over the evidence's phrases and the entries' names in each step that learns.
