# A call that a site reopened during a switch lost its team

**Found by** a model tester who recorded clients under faults, at e18de01c, in seed 94008. A script then showed it with no fault, in 9 of 33 rows.

**How it showed.** A closed call had Boat 25 and a note. Staff at a site reopened it in the second before `--carry` was committed. The next operation had the call with no owner, and with none of the commanders' decisions.

**Cause.** The ledger refuses a switch if a late decision reopens a call that stays behind. But a site's decision quotes its call, and the check took that quote for a call that goes along.

**Fix.** Of the late entries, only deliveries bring calls. So the switch is worked out anew, and takes the whole row. The script now loses 0 of 120 rows.

**Cost.** A switch is worked out at most three times. If sites reopen calls during each try, it says "try again".

**Test.** `TestASwitchIsRefusedIfACallIsReopenedBehindIt`.
