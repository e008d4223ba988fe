# A relayed plea waits behind the neighbour's photos

A model tester found it with `hosts_photos_starve_guests_plea`, on unchanged programs.

**Steps.** Make p00 and p01 neighbours, with epochs of 60 s, round trips of 0.6 s and a budget of 60,000 bytes for p01. Cut p00's uplink, and wait until a call of its comes through p01. At p01, report 20 events with six reporters and three noisy 320-pixel photos each. Once those are ranked, send a ticked plea at p00 every 24 s. Pleas wait up to 54 s, or 166 s on a budget of 30,000. Without the photos, each takes 1 s.

**Cause,** from reading the code. `emitGuest` in `link/relay.go` drops whatever does not fit the share for photos, and the host's own previews keep that share spent.

**Fix and test.** While a host has guests, its own photos stop short of the last few kilobytes of their room. They wait a little longer for it. `link.TestAHostsPhotosLeaveRoomForItsGuestsCalls`.

**That fix was incomplete,** and its test failed CI. It failed in 3 of 300 runs. A trace of the packets showed why: the check held back only new frames of a photo. When the last ones were lost, their repeats took the guests' room, and a guest's call waited 30 s.

The room is now a class of the budget, `HostPhoto`, so every packet of the host's photos is held to it. The check in the send loop is gone. The unchanged test passed 1,600 times. `TestAHostsResentPhotosLeaveRoomForItsGuestsCalls` loses those frames on purpose: it failed 20 of 20 times before, and none of 100 after.
