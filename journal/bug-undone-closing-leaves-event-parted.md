# An undone closing leaves one fire as two rows

**Found by** a model tester, with `undone_closing_leaves_event_parted`. The fire stays parted for at least 18 epochs, and loses rank 1. 2a105fa does not show it.

**Steps.** Run three cloudlets with 4 s epochs and a window of 600. Send 99 pinned reports of "Fire at Cypress School", 24 unpinned of "Fire at Northgate Academy", and 141 of a gas leak 9 km away. Rename the leak, and note the `seq` of that announcement.
Send 30 of "Fire at Northgate Academy", pinned at the school, and wait until the merge is announced. Mark the small row false with that `seq` as `last_change`, wait for a ranking, and undo it.
Complete rankings have rows of 129 and 24, and 30 more linking pins do not join them. With the newest `last_change`, the undo gives one row of 153.

**Cause.** Not traced. `takeBack` in `learn/seen.go` parts the two, and no later review merges them again.

**Open.** It has no test yet.
