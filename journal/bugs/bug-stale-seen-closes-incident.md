# A lapsed resolve made versions repeat

A model tester found this with `stale_seen_closes_incident`. The cause, fix, tests and cost are in [the rebuilding of histories](bug-history-doubles-and-hubs-stop.md).
