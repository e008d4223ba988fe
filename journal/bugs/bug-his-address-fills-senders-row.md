# A relative's address filled the sender's own row

**Found by** a model tester, with `his_address_fills_senders_row`.

**Steps.** Text "My brother is trapped on his roof", "Help we are trapped", "He is at 40 Oak Avenue" and "We are at 12 Elm Street" from one number.

**How it showed.** The two rows had each other's address. It does not show before the change to kin rows (bug-graver-plea-lacks-its-address.md).

**Cause,** from reading the code. `meant` gives a bare place to the newest row, even if the place is a third person's.

**Fixed,** as [this entry](bug-graver-plea-lacks-its-address.md) tells. `alarm.TestARelativesAddressDoesNotFillTheSendersRow` shows it.
