# A part that came back kept a closed incident

A model tester found this with `returned_part_stays_closed`. The cause, fix, tests and cost are in [the rebuilding of histories](bug-history-doubles-and-hubs-stop.md).
