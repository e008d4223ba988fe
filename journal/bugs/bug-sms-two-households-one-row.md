# Two texted households shared a row

A model tester found it, with the script `pleas/sms_two_households_one_row`. Pleas for a mother and for a brother across town were closed together.

**Cause.** Each text has its number as its contact, which passed for the sure sign of one household.

**Fix.** That number joins two calls only if neither is about a third person.

**Test.** `calls.TestAPhonesOwnNumberJoinsOnlyItsOwnPleas`.

**Cost.** A texted second plea for a relative gets its own row.
