# A gazetteer loaded wrong names, positions and aliases

- **Found by** model testers of the connectors and the clients.
- **It showed** so: Places lay at 0, 0 or in Tibet, bore their city's name, or had one alias "Big Rusty; Old Swing".
- **Cause:** Only "on earth" was checked, `city` was a name's synonym, and only `|` parted aliases.
- **Fix:** 0, 0, a swap and a wrong sign refuse the file. A town is the name only in a list of towns. The file's strongest separator parts aliases.
- **Tests:** `rules.TestAGazetteerIsReadAsItWasMeant`, `rules.TestAPlaceWithAWrongSignOrASwapIsRefused`.
- **Cost:** A list of the whole world may have to lose the places that mirror the fleet's. Refusing any list of towns with other columns failed on a public one.
