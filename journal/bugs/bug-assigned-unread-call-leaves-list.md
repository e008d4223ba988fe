# An assigned unread call left the list

A model tester found it, with the script `pleas/assigned_unread_call_leaves_list`. Its caller's next word moved it back among the unread texts.

**Cause.** Every open row of unread texts was listed apart.

**Fix.** A row with any decision is among the calls.

**Test.** `calls.TestAnUnreadCallStaysListedOnceItIsDecidedOn`.

**Cost.** Nothing measurable.
