# Damage holds back the address after a foreign plea

A model tester found it with `damage_holds_unread_callers_address`, on unchanged programs.

**Steps.** Save 3,000 reports at a cloudlet with a mirror. Stop both, flip one bit at byte 1,148,576 of `reports.db`, and start only the cloudlet. As one reporter, send "wir sitzen auf dem dach fest und das wasser steigt" and then "15 Birch Street". The plea reaches the hubs. After 90 s the address has not, and `waiting_calls` is 0. `crest bundle take` fails too. Without the flipped bit, both work.

**Cause,** from reading the code. `wordOf` in `cloudlet/alarm/word.go` returns the doubt about the damaged report before it asks `followsUnread`.

**Fix.** The address has travelled since the fixes for unread texts, as one more run of the script showed. `crest bundle take` still fails.

**Test.** `alarm.TestDamageHoldsBackNoAddressOfAnUnreadText`. `bundle take` still refuses a damaged log, and says why.
