# An unusual yes in the danger column was read as no

- **Found by** a model tester of the connectors.
- **It showed** so: `t`, `checked` and "Yes - 2 people" raised no call.
- **Cause:** Whatever was not on a list of yeses was no.
- **Fix:** A cell is yes, no or unclear. An unclear danger is a call, with a note; an unclear `withdraws`, `here` or `corrects` is a bad row.
- **Tests:** `importer.TestEveryRowIsReadAsItWasMeant`, `importer.TestACellThatCannotBeReadMakesItsRowBad`.
- **Cost:** "No danger" is a call. A column that is mostly unclear refuses the file.
