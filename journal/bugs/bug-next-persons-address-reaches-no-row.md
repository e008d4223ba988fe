# The next person at a tablet was two reporters

- **Found by** a model tester, with `next_persons_address_reaches_no_row`. After "Report for a different person", a plea and then its address made no row with the address.
- **Cause:** That link made up a name for one form. Later forms had the name in the renewed cookie.
- **Fix:** A browser that has been handed on uses its new name at once, as after Finish.
- **Test:** `intake.TestTheNextPersonIsOneReporterOnAllTheirForms`.
- **Cost:** None.
