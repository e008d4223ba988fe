# A resolve of a merged ID left the incident open

A model tester found this with `resolved_incident_stays_open`. The cause, fix, tests and cost are in [the rebuilding of histories](bug-history-doubles-and-hubs-stop.md).
