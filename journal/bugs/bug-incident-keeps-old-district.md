# A faded incident kept its old district

A model tester found this with `incident_keeps_old_district`. The cause, fix, tests and cost are in [the rebuilding of histories](bug-history-doubles-and-hubs-stop.md).
