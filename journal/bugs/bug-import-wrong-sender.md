# A role, a tablet or a crew's phone was the sender, and a phone the id

- **Found by** a model tester of the clients.
- **It showed** so: Three households were one call, marked all clear by a stranger; a bridge had 1 reporter of 20; an SMS log's `Number` reached no call.
- **Cause:** Any column with a likely name gave the reporter, whatever it held.
- **Fix:** A cell is the reporter only if it surely tells senders apart. A phone of unknown ownership is only a contact. `Number` is a phone if written as one, and needs a flag if it could be either.
- **Tests:** `importer.TestEveryRowIsReadAsItWasMeant`, `importer.TestAFileThatCanBeReadInTwoWaysIsRefusedUntilAFlagSettlesIt`.
- **Cost:** A file whose `deviceid` is the citizen's own needs `--column reporter=deviceid` for one vote each. Roles in a `reporter` column are known from a list.
