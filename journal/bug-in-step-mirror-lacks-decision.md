# A mirror that has just returned lacks a decision

Open. A model tester found it, with `in_step_mirror_lacks_decision.py`. It has no Go test yet.

1. Cut off a cloudlet that has a mirror, and send it a plea.
2. Stop the mirror for 6 s. Five seconds after it is back, restart it.
3. As soon as a receipt says `"mirrored": true`, assign the call at the site. The answer is 200, and the next report is mirrored too.
4. Kill the cloudlet at once, empty its folder, and start it with its link.

The plea comes back, but its call is open at the site and at the hub. That showed in three runs of three. With the mirror left up, the decision came back in both runs.

The cause, from reading the code: decisions have a connection of their own, which `KeepOutbox` dials after a pause that it never shortens again. So reports can be back in step first. `Box.Put` waits for the mirror only while `CopyTo` runs, so until then a decision is confirmed without the wait that cut-off.md promises. The disk must be lost before that connection returns.
