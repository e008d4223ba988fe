# A restart just after new rules emptied a cloudlet's book

- **Found by** reading the code. The README listed it without a test.
- **Cause:** A cloudlet labels its reports after a ranking, by the vocabulary that the ranking read them by. It holds two, but a restart kept only the newest and the first, and it saved the newest after it had told the hub of it. If it restarted before it had taken in a ranking by the other one, the hub began its book anew. The next ranking then lacked its moves, and said nothing.
- **Fix:** The cloudlet keeps both vocabularies on disk, and saves a new one before its receipt. If a book still cannot be made again, as after a power cut or a restore, the next ranking names the cloudlet in `moved_without`.
- **Cost:** A start parses two vocabularies once the rules have changed twice.
- **Tests:** `sim.TestNoBookIsLostByARestartJustAfterANewGazetteer`, `cloudlet.TestARestartKeepsTheLastTwoVocabularies`, and `rounds.TestARankingNamesACloudletWhoseBookCannotBeMadeAgain`. No test kills a real process in that moment.
- **What stays:** A revision from stored votes can be read by a vocabulary that the cloudlet no longer holds. The hub then keeps the labels for it, but only in memory. One torture, with many loads of rules, lost a book when
  the leader died just after three such revisions, and its judge counts that as a violation. The cause is read from the steps, and has no test. Keeping those labels beside the stored votes was not tried.
