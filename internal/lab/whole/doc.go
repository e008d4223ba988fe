// Package whole runs a torture of the real programs in one process and in virtual time, so that a seed replays it.
//
// The simulator is crest itself, with three additions that only Build makes:
//
//	overlay  changes Go's runtime, so that the seed decides the order of all goroutines
//	host     answers system calls from memory: processes, files, sockets and clocks
//	inside   runs package torture as the first process, and has package history judge its record
//
// So the nodes, the operator's commands, the faults and the judge are those of a real torture.
// A simulation has one core that takes no time. It sees no data race. Only a starved hub's steps take time.
//
// # What a seed does
//
// A seed also picks one hub or three, four or five cloudlets, some of the torture's features, and whether the hubs are 600 ms
// apart. CI runs seeds 1 to 100.
//
// Beyond the torture's faults, the simulator darkens half of the fleet, brings a surge of reports to one cloudlet, starves the
// leader so that each step takes it up to 1.5 s, replaces the leader's site by an empty machine, and kills the leader just after
// a follower's restart.
//
// `--operations` takes the cluster through four drills and storms to a purge instead, with carried reports and restores, and a
// fault at each command. Its judge checks that no real plea is lost, that nothing of a drill shows later, and that no file holds
// a purged text or photo.
//
// A run of a day or more also weighs the nodes' heaps, and fails if they grow by over a tenth and 5 MB from its second quarter to
// its last.
//
//	go run ./cmd/crest-bench whole --hubs 1 --cloudlets 2 --epochs 4032 --reports 10 --stretch 24 --with= --keep kept
//
// Set `CREST_BENCH_PROFILE` to a file to get one seed's CPU profile. A seed that runs for about ten times as long as it should is
// ended, and names the lines that it was in. Virtual time stands still while any code loops without waiting.
//
// A power cut keeps all, none or some 512-byte sectors of each file's unsynced writes. It undoes the last few changes to folders
// that were not synced. Writes older than 35 s are safe.
//
// All simulated processes share their package-level variables. Code that waits while it holds a package-level lock blocks the
// other nodes for ever if it is killed, so keep such a lock in the node's own state. The same goes for whatever must differ
// between nodes, such as a random ID.
//
// # What it cannot see
//
//   - Data races, and any lack of CPU but in a hub's steps. Use `go test -race`, and the torture on real processes.
//   - Upgrades and large photos, which start another program. Use the torture with --next, and test/hubs.
//   - Links over TCP, IPv6 and DNS. Use the tests of package link, and `crest-bench run`.
//   - A machine that vanishes without closing its connections, since a power cut closes them. Use the faults that isolate a hub.
//   - The recent warnings in a node's status, which stay empty. Read its log.
package whole
