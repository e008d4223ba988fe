# A row got the owner of its former kin

**Found by** a model tester, with `owner_leaks_to_former_kin`.

**Steps.** Text "We are trapped at 12 Elm Street" and "My father is not breathing" from one number. Give the first row to Boat 3. Text "He is at 40 Oak Avenue".

**How it showed.** The row at 40 Oak Avenue had Boat 3 and its ticket. If the father's row had then been given to Medic 1, the row at 12 Elm Street lost Boat 3 to Medic 1. It does not show before the change to kin rows (bug-graver-plea-lacks-its-address.md).

**Cause,** from reading the code. Once the rows are apart, neither shows the other's message. `finish` keeps a mark whose role has gone, and `isAnothers` lets it pass because it is on the row's first message.

**Fixed,** as [this entry](bug-graver-plea-lacks-its-address.md) tells. `alarm.TestAnOwnerStaysWithItsRowWhenKinAreSetApart` shows it.
