# After a restore, words from another cloudlet can come before their call

- **Found by** a model tester of the calls.
- **It showed** so: The cloudlet with the later words linked first. Each word headed a row with no tie to its call, which lacked its address.
- **Cause:** A later word whose sender has no row founds one, and the call that follows does not look for it.
- **Fix:** The hub keeps each such word by its sender, and sorts it again when a call comes, as the twin of [a held correction](bug-held-version-leaves-old-plea.md) is. The row that it heads then follows the call. A withdrawal or an all-clear, which was dropped, waits in the same way.
  A call's `same_sender` leads to the newest hundred rows that follow it, where it led only to its device's last.
- **Tests:** `alarm.TestWordsThatComeBeforeTheirCallEndAsIfTheyHadFollowedIt`, seeded; `TestAWordThatComesBeforeItsCallIsTiedToIt`.
- **Cost:** Each such word keeps its row, which a commander must close.
