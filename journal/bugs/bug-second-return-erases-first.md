# A second return left an incident's version as it was

A model tester found this with `second_return_erases_first`. The cause, fix, tests and cost are in [the rebuilding of histories](bug-history-doubles-and-hubs-stop.md).
