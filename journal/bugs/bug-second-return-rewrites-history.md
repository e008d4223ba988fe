# A second return took the first from the timeline

A model tester found this with `second_return_rewrites_history`. The cause, fix, tests and cost are in [the rebuilding of histories](bug-history-doubles-and-hubs-stop.md).
