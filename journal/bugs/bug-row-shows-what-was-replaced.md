# A row showed a call, an address or a phone that had been replaced

- **Found by** a model tester of the clients.
- **It showed** so: After the first of two calls was taken back, the feeds had only that one. A correction to "Oak Street" left "12 Elm Street", and a deleted phone stayed. A second correction that named the original made a second row. A withdrawal at another cloudlet reached no row.
- **Cause:** Only a new call moved the heading, and only a new value a field. A correction replaced the version that it named, and not the newest. The cloudlet dropped a withdrawal whose report it lacked.
- **Fix:** A row is headed by its oldest call that stands, and has its newest words that do. A correction follows the versions to the newest, and any place in it replaces the address. A withdrawal from elsewhere is shown, and marks nothing, since nobody can tell which report it names.
- **Tests:** `alarm.TestARowShowsWhatStillStands`, `TestAWithdrawalAtAnotherCloudletIsShown`.
- **Cost:** Two keys in the index for a correction. Dropping all that a correction leaves out was tried: the seeded model then lost phones that a sender had only not repeated.
