# An event that came back after an undone merge kept a closed incident

A model tester found this with `returned_event_has_closed_incident`. The cause, fix, tests and cost are in [the rebuilding of histories](bug-history-doubles-and-hubs-stop.md).
