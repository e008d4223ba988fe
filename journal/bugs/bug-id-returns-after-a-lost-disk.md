# A new call got the ID of an earlier operation's

- **Found by** a model, which left a marked test for it.
- **It showed** when a disk was lost in a later operation, and its seqs began again.
- **Cause:** A switch carried only the IDs of open rows and unsent calls.
- **Fix:** It carries a bit for each ID, and a call that meets one gets a suffix.
- **Test:** `calls.TestADiskThatIsLostLaterGivesNoEarlierOperationsIDAgain`.
