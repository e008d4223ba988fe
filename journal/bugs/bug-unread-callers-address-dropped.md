# The address after an unread plea was dropped

A model tester found it with `pleas/unread_callers_address_dropped`. It was saved, and reached no row.

**Cause.** Only a call made its sender a caller.

**Fix.** The cloudlet follows the sender of an unread text for three hours, and the hub lets a bare place fill that row.

**Test.** `TestAnUnreadPleaHasARowWhichItsAddressFills`.

**Cost.** Those senders' later reports travel.
