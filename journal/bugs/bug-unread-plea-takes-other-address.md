# A foreign plea takes another trouble's address

A model tester found it with `unread_plea_takes_other_address`, on unchanged programs.

**Steps.** As one reporter, send "wir sitzen auf dem dach fest und das wasser steigt", then "A tree is down on Oak Street", then "44 Oak Street". The plea's row has the tree's address as its place. After an English plea, the address gets its own row.

**Cause,** from reading the code. `isPlacedBy` in `model/scene/doubt.go` does not ask whether the sender has changed the subject.

**Fix and test.** A bare address fills an unread row only if no report of another trouble came between. `alarm.TestAnAddressAfterAnotherSubjectFillsNoUnreadRow`.
