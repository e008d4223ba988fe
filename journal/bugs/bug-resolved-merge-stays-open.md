# A merge and a resolve in one epoch left the incident open

A model tester found this with `resolved_merge_stays_open`. The cause, fix, tests and cost are in [the rebuilding of histories](bug-history-doubles-and-hubs-stop.md).
