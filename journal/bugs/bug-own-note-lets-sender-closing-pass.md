# After one's own note, closing a sender's calls closes a colleague's row

- **Found by** a model tester, with `own_note_lets_sender_closing_pass`.
- **Steps:** From one device, call for 12 Elm Street and then for a mother at 7 Oak Street. Give Elm Street to Boat 3. Without reading that, acknowledge Oak Street with a note, and close it with `sender`, the reply's version and no `seen_all`.
- **It showed** so: The reply is 200, and Boat 3's row is closed.
- **Control,** which passes: The acknowledgement has no note.
- **At 2a105fa:** Shows it too.
- **Cause,** from the code: `coverSender` takes the named row's `NotedAt` for the moment at which the other rows were seen.
- **Test:** None yet.
- **Fix:** [One rule for all decisions](../decisions-as-a-set.md). No time of the named row stands for having seen a decision on another.
