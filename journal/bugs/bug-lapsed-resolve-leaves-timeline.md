# A lapsed resolve left the timeline

A model tester found this with `lapsed_resolve_leaves_timeline`. The cause, fix, tests and cost are in [the rebuilding of histories](bug-history-doubles-and-hubs-stop.md).
