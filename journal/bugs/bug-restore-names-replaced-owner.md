# After a restore, a call names an owner who was replaced

- **Found by** a model's reading of [the rules for decisions](../decisions-as-a-set.md).
- **It shows** so: After a backup, a call goes to Boat 3 and then to Boat 7. Its site hears only of Boat 3. The restored row names Boat 3, and is open.
- **Cause:** No disk that is left has the second decision, so [no rule can tell](../decisions-as-a-set.md#what-no-rule-can-tell) that it was made.
- **Test:** `calls.TestARestoreNamesNoOwnerWhoWasReplaced`, marked as open. In its control, the site hears both decisions.
