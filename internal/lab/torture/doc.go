// Package torture makes the records that package history judges. It loads a
// cluster with reports and rulings, reads everything that its hubs publish,
// and, if it runs the cluster itself, injects seeded faults.
//
// A seed fixes the workload and the plan of faults. On real processes the timing
// is real, so a failure may need a few runs to show again. Package whole runs
// the same torture in virtual time, where a seed fixes everything.
//
// # Running it
//
// Every fourth cloudlet has a budget of 12,000 bytes. With two mirrors, the torture also carries reports to a neighbour, and
// corrects them there. Wrong clocks need a binary from `crest-bench build`.
//
// The verdict says how many cases could have broken each promise. A run fails if it was to test a promise and judged no case, or
// if a fault's own command or check failed. A run that was stopped, or whose machine was suspended or had its clock set, has no
// verdict.
//
// CI runs most tortures with 1 s epochs on shared cores, so they allow 5 minutes of slack and 2 s of skew, and judge no deadline.
//
// `go test ./internal/lab/torture -run Timed -timed` has neither allowance. It uses 5 s epochs, 600 ms links and 40 reports a
// second. CI runs those tests alone, but for the upgrade, which comes too near its deadlines.
//
// Killing a process does not lose unsynced writes. For real power cuts or separate machines, something else must inject the
// faults while `torture --attach DIR --skew D` loads a running cluster.
//
// That must be empty, with the built-in rules, a short epoch and each cloudlet's `url` in `cluster.json`. For `--districts`, give
// it the `districts.geojson` of a kept torture and `--district-k 3`. Budgets, crashes and deadlines are then not checked.
//
// `go test ./internal/lab/torture -run Planted -planted -timeout 30m` requires that the judge catches planted bugs, in the
// simulator. test/outage plays one story in each test. `CREST_BINARY` runs them against another build.
package torture
