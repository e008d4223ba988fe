# After a restore, a site keeps closed a call that the hub has open

- **Found by** a model tester, with `restore_leaves_call_closed_at_site`.
- **Steps:** Back up while a call is open. Close it, and let the staff's page hear that. Cut the link, reopen the call, restore the backup and let the link return. Send another call, then acknowledge the first at the hub with a note.
- **It showed** so: The hub has it acknowledged, with no `conflict`. The site shows the note in the call's history, but keeps it closed and off its list.
- **Control,** which passes: The hub is only restarted.
- **At 2a105fa:** The site keeps it closed too, and does not hear the acknowledgement.
- **Cause,** from the code: The outbox sends no closing home after a restore, but the site still applies it. The hub never sees that closing, so its acknowledgement cannot supersede it.
- **Test:** None yet.
- **Fix:** [One rule for all decisions](../decisions-as-a-set.md). The closing goes home, lapses there, and the site hears that.
