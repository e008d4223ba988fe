# An answer showed on the receipt of another call

**Found by** a model tester, with `answer_reaches_next_households_receipt`.

**Steps.** From one tablet, send "My sister is trapped at 12 Elm Street" and "My father is not breathing". Answer the first row with "A boat is on its way".

**How it showed.** The second call's receipt had that answer too, and said that the call was seen. An answer to the second row reached the first receipt in the same way. It does not show before the change to kin rows (bug-graver-plea-lacks-its-address.md).

**Cause,** from reading the code. `address` takes each message that the row shows, even one that is filed elsewhere.

**Fixed,** as [this entry](bug-graver-plea-lacks-its-address.md) tells. `calls.TestAnAnswerGoesToNoMessageOfARowsKin` shows it.
