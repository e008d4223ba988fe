# After a restore, words from another cloudlet can come before their call

- **Found by** the model tester `calls6`.
- **It showed** so: The cloudlet with the later words linked first. Each word headed a row with no tie to its call, which lacked its address.
- **Cause:** A later word whose sender has no row founds one, and the call that follows does not look for it.
- **Fix:** None yet, for lack of time.
- **Tests:** `alarm.TestAWordThatComesBeforeItsCallIsTiedToIt`, marked as expected to fail.
- **Cost:** None.
