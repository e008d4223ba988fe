# An incident closed itself when a return on trial ended

A model tester found this with `returned_incident_closes_itself`. The cause, fix, tests and cost are in [the rebuilding of histories](bug-history-doubles-and-hubs-stop.md).
