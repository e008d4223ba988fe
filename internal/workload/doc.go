// Package workload reads a workload folder: a recording of the reports that a
// fleet received, with the fleet, a gazetteer and the faults to inject.
//
// # The folder
//
//   - `reports.jsonl`: a report a line, in order of arrival.
//   - `fleet.json`: `{"producers": [{"id", "lat", "lon", "kbps", "rtt_ms", "loss", "clock_skew_s", "budget_bytes"}]}`.
//   - `districts.geojson`: optional districts.
//   - `places.csv`: optional. `name,aliases,lat,lon` with a header; aliases are separated by `|`.
//   - `facts.jsonl`: optional, and only for the scorer. For each report of a real event: `{"producer", "id", "lat", "lon",
//     "links"}`, which are its event's true scene and what ties the report to it. A link is a name, or `@` for a pin at the scene
//     or a name in the gazetteer.
//   - `faults.json`: optional. `[{"at_s", "for_s", "producer", "fault"}]`, where `fault` is `cut`, `slow20kbps`, `stall`, `kill`
//     or `pause`. A `for_s` of 1000000000 means for ever.
//
// A line is a report as phones send it, with its cloudlet as `producer` and the RFC 3339 time that sets its epoch as `received`.
// It may have `photo_count`, `seq` (its position in the log) and `truth` (the real event, for the scorer). Reading stops at a bad
// line, or one over 4 MiB, and names it.
//
// The fleet may have `uplinks` and a `hub_line`. A terminal's `rtt_ms` and `loss` add to its cloudlets', and it may have
// `queue_bytes`. `simulate --undeclared` keeps these lines from the nodes.
package workload
