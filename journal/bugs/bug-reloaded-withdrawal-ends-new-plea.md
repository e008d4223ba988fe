# A reloaded withdrawal ended a newer plea

**Found by** a model tester, with `reloaded_withdrawal_ends_new_plea`. A report was taken back and sent anew. Reloading the page "Taken back" withdrew the new words.

**Cause.** A withdrawal skipped the check for unseen versions.

**Fix.** The mechanism of [reloads](bug-reload-removes-photos.md). The form asks if a withdrawal already lies between its version and the newest.

**A wrong guess.** Asking before every withdrawal of unseen words broke `TestAnOlderPageTakesBackAtOnceAndSaysWhenPhotosStayBehind`: a sender who presses that button on an older page means it.

**Test.** `TestReloadingAnyReceiptChangesNothing`.
