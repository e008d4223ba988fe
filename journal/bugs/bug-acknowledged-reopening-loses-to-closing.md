# A reopened call is closed from across a cut once it is acknowledged

- **Found by** a model tester, with `acknowledged_reopening_loses_to_closing`.
- **Steps:** Cut a site's link, and close a call on its staff's page. At the hub, give the call to Boat 3, close it, reopen it and acknowledge it. Let the link return.
- **It showed** so: The call is closed and leaves the list, with `conflict` set and Boat 3 as its owner. The staff saw neither the assignment nor the reopening.
- **Control,** which passes: The call is not acknowledged after it is reopened.
- **At 2a105fa:** Shows it too.
- **Cause,** from the code: In `standingMark` the acknowledgement supersedes the reopening without taking on its firmness. The hub's own closing cancels the promise, although it was taken back.
- **Test:** None yet.
- **Fix:** [One rule for all decisions](../decisions-as-a-set.md). A reopening stands until a closing has seen it.
