# After a move, pins at the old shelter are taken at face value

- **Found by** the model tester `disks6`. 62bce8a had it too.
- **It showed** so: Evacuees had reported floods and fires elsewhere, with their phones' pins at the cloudlet. Those made no events until it was moved, and then three at the old shelter, for one window.
- **Cause:** A report is read from the site at which it was saved, but learning and matching compare its pin with the present site.
- **Fix:** None yet. Each vote would have to carry its site.
- **Tests:** `events.TestAMoveMakesNoEventOfThePinsAtTheOldShelter`, marked as expected to fail.
- **Cost:** None.
- **Tried:** on paper, dropping such pins. That would also hide a real fire beside the old shelter.
