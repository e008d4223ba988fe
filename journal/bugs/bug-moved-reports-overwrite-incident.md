# Moved reports replaced an incident's owner and pin

A model tester found this with `moved_reports_overwrite_incident`. The cause, fix, tests and cost are in [the rebuilding of histories](bug-history-doubles-and-hubs-stop.md).
