# A gateway's log counted twice without its plus signs

- **Found by** a model tester, with `resaved_sms_log_counts_twice`.
- **It showed** so: a spreadsheet saved Twilio's log again. Every row was new, and closed calls reopened.
- **Cause:** `To` was known as a column of phones only by its plus. That made the sender the contact, which is part of the row's id.
- **Fix:** Bare digits are phones if the senders' numbers are bare too. Making every sender the contact would have changed the id of far more saved rows.
- **Test:** `importer.TestAGatewaysLogIsTheSameWithoutItsPlusSigns`, which fails without the fix.
- **Cost:** A call from such a log that an earlier release saved is corrected once, to gain its contact.
