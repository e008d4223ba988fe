# Reports that no ranking had counted were exported as lapsed

**Found by** a model tester, with `lost_answer_marks_reports_lapsed`.

**How it showed.** A link was cut in an epoch's last seconds. That epoch's 2,000 reports were carried to a neighbour, and counted nowhere.

**Cause.** The cloudlet noted reports as counted when it sent its answer, which was lost.

**Fix.** It notes them when the hub tells it of a committed ranking, as the next question already did. Revisions now count too.

**Test.** `cloudlet.TestOnlyTheHubsWordOfARankingMarksReportsAsCounted`.

**Cost.** If the link failed between an answer and the next question, that epoch's reports [counted once more](bug-counted-copies-count-again.md) when they were carried.
