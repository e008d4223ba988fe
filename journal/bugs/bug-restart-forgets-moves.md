# A restart just after new rules emptied a cloudlet's book

- **Found by** reading the code. The README listed it without a test.
- **Cause:** A cloudlet labels its reports after a ranking, by the vocabulary that the ranking read them by. It holds two, but a restart kept only the newest and the first, and it saved the newest after it had told the hub of it. If it restarted before it had taken in a ranking by the other one, the hub began its book anew. The next ranking then lacked its moves, and said nothing.
- **Fix:** The cloudlet keeps both vocabularies on disk, and saves a new one before its receipt. If a book still cannot be made again, as after a power cut or a restore, the next ranking names the cloudlet in `moved_without`.
- **Cost:** A start parses two vocabularies once the rules have changed twice.
- **Tests:** `sim.TestNoBookIsLostByARestartJustAfterANewGazetteer`, `cloudlet.TestARestartKeepsTheLastTwoVocabularies`, and `rounds.TestARankingNamesACloudletWhoseBookCannotBeMadeAgain`. No test kills a real process in that moment.

## It came back with revisions

One torture, and then real power cuts of all hubs 4 to 7 s after three revisions, lost books again. The kind is the same: a note needed something that was gone. Reading for every such thing gave five, and a later torture two more.

| What was gone | Shown by | Now |
|---|---|---|
| The labels of a revision from stored votes, under words that the cloudlet had dropped. Only the leader's memory had them. | The simulator, first | They are in the step's record, whenever the hub counts a cloudlet that is away or lacks the words. That is about a byte a report, at small loads only. |
| Room for over 32 notes. A neighbour's long cut makes that many revisions. | The simulator, first. Nobody had suspected it. | The next question brings the rest, up to 4,096. |
| The unsynced end of the book, or the unsynced vocabulary, after a power cut. | Reading | Both are synced: one more sync for each ranking, after its answer. Notes are taken in before a vocabulary is replaced. |
| The older vocabulary on disk, after an undo had made the hub keep that one. | Reading | The cloudlet keeps the one that the hub does. |
| The words behind sums that a later revision used again. | Reading | Those sums are dropped with the words. |
| A past step, in a sealed file that the leader was fetching again. | `TestALeaderThatIsStillFetchingItsHistoryCostsNoBook`, first. It was the wrong guess for the torture below. | The notes wait. A ranking meanwhile names the cloudlet in `moved_without`, but the book stays. |
| The first vocabulary, which only the settings held. Enrolling a revoked cloudlet again gives it today's. | A torture on seed 92003. The cloudlet had no vocabulary file, although a gazetteer had been loaded. | The first start saves a copy. |

`sim.TestNoBookIsLostToRevisionsThatACloudletWasAwayFor` has the first two. Which of them struck under the power cuts is not known, since that run's record is lost, and no test cuts a cloudlet's power between a note and a new vocabulary.

**Not built:** sending the old vocabulary down again. It would delete the labels' code, but a gazetteer takes epochs to cross, and each ranking meanwhile would lack the cloudlet's moves.
