# One bad bit and the next backup destroyed an ended operation

- **Found by** a model tester, at a lone hub.
- **Cause:** A damaged volume was written again from the values that it should hold. The running ledger knows of none in an ended operation's volumes, so the new file was empty, and nothing counted as lost. It then replaced the sound copy.
- **Fix:** A backup keeps the asker's sound file of any volume that is damaged at the hub, in any operation. If the asker has none, an ended operation's file is saved as it is, and counts as lost, so no earlier backup is replaced.
- **Test:** `backup.TestNoBackupReplacesASoundFileByAWorseOne` flips a bit in each volume in turn, and deletes each.
- **Gain:** The next backup to the same place is whole, also for the running operation, where it used to lack the damaged epochs.
