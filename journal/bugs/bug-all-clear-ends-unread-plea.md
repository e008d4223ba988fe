# Unread and overtaken texts were passed over

A model tester found it, with the script `all_clear_ends_unread_plea`. Good news marked a row that had a foreign plea, or a later denial by SMS (`sms_all_clear_overtakes_denial`). An address before a foreign text, and its withdrawal, never travelled (`address_before_unread_plea_dropped`, `unread_withdrawal_never_travels`).

**Cause.** Each rule looked only at texts that were read as pleas.

**Fix.** An unread text has a plea's lead-in, can be withdrawn, and stops all-clears. An SMS ends nothing unless its time is the sender's latest.

**Test.** `alarm.TestGoodNewsEndsNothingUnreadOrTextedLater`, and the two tests after it.

**Cost.** A caller who has written in an unknown language is never marked all clear.
