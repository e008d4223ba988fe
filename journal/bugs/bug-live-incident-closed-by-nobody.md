# A resolve closed a part that an undo had just taken away

A model tester found this with `live_incident_closed_by_nobody`. The cause, fix, tests and cost are in [the rebuilding of histories](bug-history-doubles-and-hubs-stop.md).
