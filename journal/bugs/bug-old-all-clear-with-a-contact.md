# An upgrade kept the mark of an all-clear that had brought a contact

- **Found by** a model tester of the clients, as a lead.
- **It showed** so: Under 62bce8a a device called, and then sent "We have been rescued" with a phone number. After the upgrade the row was marked, although such a word may be a stranger's.
- **Cause:** That release had given the row the word's contact, so on a second reading the word seemed to bring nothing new.
- **Fix:** An all-clear from which its row has its contact or place marks nothing.
- **Tests:** `alarm.TestAnOldAllClearThatBroughtAContactMarksNothing`.
- **Cost:** None beyond the rule for new words.
