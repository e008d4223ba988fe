# A duplicate's cleared owner won a merge

A model tester found this with `merge_wipes_owner`. The cause, fix, tests and cost are in [the rebuilding of histories](bug-history-doubles-and-hubs-stop.md).
