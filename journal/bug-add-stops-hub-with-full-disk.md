# Adding a hub stopped a lone hub whose disk was full

- **Found by** a model tester, with `add_stops_hub_with_full_disk`. It is open, and has no Go test.
- **Steps:** Run a lone hub on a tmpfs of 100 MB. Send 7,000 calls with 60 random words each, so that `ledger.db` has 3 MB. Fill the disk. The hub frees its reserve of 2 MB, and still takes calls. Run `crest hubs add`, start the new hub, and restart the first whenever it exits.
- **It showed** so: The command succeeded. The first hub then exited about 15 times in a minute, with no byte free, and served nothing. It goes on if the disk has room, or with 4,000 calls. A large disk's reserve is 32 MB, so that needs a larger live ledger, or a reserve that is partly spent.
- **Cause,** from the code and the log: `addToLone` does not check for room. The hub begins its log with a snapshot of the live ledger, which uses up the reserve. The index of calls cannot open without writing a manifest, so every later start fails. That last step also stops the restart of a hub whose freed reserve another program has filled.
