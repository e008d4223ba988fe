# A stray noun became a row's place

**Found by** a model tester, with `gate_code_becomes_place` and `correction_word_replaces_address`.

**Steps.** Text "We are trapped at 12 Elm Street", "My father is not breathing" and "The gate code is 4412". Or correct a call from 12 Oak Street with "Only one of us can swim".

**How it showed.** The father's row had the place "gate code", and did not show the address. The corrected row had the place "swim". It is older than the change to kin rows.

**Cause,** from reading the code. The reader takes such a noun for a name, and `givesName` accepts it.

**Fixed,** as [this entry](bug-graver-plea-lacks-its-address.md) tells. `alarm.TestAGateCodeIsNoPlace` shows it.
