# A restore brings back an assignment that was undone

- **Found by** a model tester, with `restore_revives_undone_dispatch`.
- **Steps:** Close a call, let its site hear that, and back up. On the staff's page, acknowledge it for Boat 3 and undo that. Once the hub has both, restore the backup and send another call.
- **It showed** so: The hub lists the rescued household as acknowledged and Boat 3's. The site has it closed, with no owner.
- **Control,** which passes: The hub is only restarted.
- **At 2a105fa:** The hub is right. The script prints BUG there only because the site keeps the undone owner.
- **Cause,** from the code: `withoutClosings` drops an undo that leaves its row closed, but keeps the decision that it undoes.
- **Test:** None yet.
- **Fix:** [One rule for all decisions](../decisions-as-a-set.md). The undo goes home too, and cancels the assignment.
