# A new district lacked the incidents from before it

A model tester found this with `district_misses_earlier_incidents`. The cause, fix, tests and cost are in [the rebuilding of histories](bug-history-doubles-and-hubs-stop.md).
