# A draft in another language was lost by checking for an answer

- **Found by** a model tester, with `draft_lost_after_change_of_language`.
- **Cause:** A draft goes back only into a form with the same seat. A form that was shown again in another language had none.
- **Fix:** An unsent form keeps its seat.
- **Test:** `intake.TestInABrowserADraftInAnotherLanguageOutlastsACheck`.
- **Cost:** None.
