# A purge kept the reports of someone who had corrected one

- **Found by** a model tester of switches and purges, at a068aee3.
- **It shows so:** Bo never called. He reported two fires with his number, and corrected one. After a switch and a purge, `crest export` printed all three reports with the number, and his new plea with an old `id` got 409. It showed in 4 of 4 runs, and not without the correction. e18de01c does the same, and 21001be6 kept only the correction. The log's own note of a correction at another cloudlet is kept too, with its `reporter`.
- **Cause:** `keepUnsent` keeps each word past the calls' cursor, and any correction is a word. That makes its sender a caller, so `keepCalls` keeps all their reports past the cursor. The cursor moves only when the cloudlet sends a call.
- **Open.** No fix was tried, for lack of time.
- **Test:** `store.TestACountedReportEndsWithItsOperationThoughItsSenderHasCorrectedAnother`. It checks what the switch keeps, and so what a purge spares.
