# Imported words from before a call passed for its newest

- **Found by** a model tester of the clients.
- **It showed** so: People wrote "We are safe" or gave their home address, and later called. Their cloudlet's export was imported at another, which reopened their rows and gave them those words and that address. A hotline's log did the same with each phone's earlier rows.
- **Cause:** An import stamps all with one time, so they seemed to follow the call that the hub had told of.
- **Fix, in part:** A word that lies before its sender's first call in the same log is not sent. An imported word of someone who called elsewhere, or with an earlier `time` than the call's, fills no row and is not its `latest_text`.
  If the copy of that sender's first call has come, and lies behind it in the log, it only joins the history.
- **Still open** in an import so long that the word reaches the hubs before that copy. The row then opens, and a place in the word heads a row of its own.
- **Rejected:** Leaving a word out by its `time`, which is a phone's claim: a wrong clock would lose a caller's address.
- **Tests:** `alarm.TestAWordJustBeforeACloudletsOwnCallDoesNotFollowIt`, `TestAnOlderFileThatIsImportedLaterFillsNoRow`, and `TestCarriedWordsFromBeforeACallChangeNothing`, whose late case is marked as expected to fail.
- **Cost:** A true later address that is carried from another cloudlet than its call's heads its own row.
- **Outcome:** Fixed. A carried word keeps its origin and its time, and [rows no longer depend on the order of arrival](../calls-as-sets.md). The test is no longer marked, and wants the rows unchanged.
