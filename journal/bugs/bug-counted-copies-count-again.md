# Copies of reports that had counted and faded counted again

**Found by** a model tester, with `copy_counts_after_original_faded` and `second_hop_forgets_lapse`. The third case was the known cost of [an earlier fix](bug-lost-answer-marks-reports-lapsed.md).

| How it showed | Cause |
|---|---|
| An export was imported before its reports faded. Their cloudlet died afterwards, and the event was ranked again. | `lapses_at` was checked only at the import. |
| The same, through a carrier's own export. | The carrier did not save `lapses_at`. |
| A link failed just after an answer, and that epoch's reports counted again when carried. | A cloudlet cannot know whether its last answer arrived. |
| The same, for the rankings and revisions that followed a long cut. | Only the first three unconfirmed epochs had a hash, and only their own rankings were searched. |

**Fix.** A copy keeps `lapses_at`, and its carrier stops offering it then. The first three unconfirmed epochs of an export also have `lapses_if`, the log's hash at their cut.
A cloudlet also notes the last 64 cuts that it has answered with, and gives their hashes to the reports that they cover.
The hub leaves those copies out if a ranking of their epoch, or of up to half a window later, has that very hash, and counts them otherwise.

**Tests.** `carrier.TestACopyLapsesWithItsOriginalAfterAnyNumberOfImports`, `carrier.TestAnExportNamesTheCutOfARevisionThatMayHaveCountedItsReports`, `custody.TestALaterEpochMakesCopiesLapseIfItGaveThemHalfTheirValue` and `custody.TestOnlyARankingOfTheVeryCutMakesCopiesInDoubtLapse`.

**Limits.** A copy that already counts when its original fades keeps the age of its import. A report has the hash of only the first answer that covered it. It counts again if that answer was lost and a later one went unconfirmed.

**Cost.** Up to 25 bytes in each copy, and about 35 in a carrier's answer for each doubt. A cloudlet writes up to 4 KB, unsynced, after its first answer at each cut.
