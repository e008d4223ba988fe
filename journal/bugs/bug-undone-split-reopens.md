# Undoing a split turned an on-scene incident to open

A model tester found this with `undone_split_reopens`. The cause, fix, tests and cost are in [the rebuilding of histories](bug-history-doubles-and-hubs-stop.md).
