// Package bench times a crest binary on a workload, with every node a real
// process behind an emulated link, and checks every ranking that it sees.
//
// A run has two halves. The first drives the cluster and writes down what an
// outsider can observe: receipts, rankings and packets. The second judges that
// record. Neither asks the product how it did.
//
// # The emulated links
//
// Each direction of a link is a 32 KiB queue, then the cloudlet's `kbps`, half its `rtt_ms`, its `loss`, and any shared lines.
// `cut` loses all packets, `slow20kbps` slows them, `stall` holds them, `kill` is SIGKILL and a restart, and `pause` is SIGSTOP.
// A cloudlet is healthy except during a fault, and for an epoch afterwards.
//
// With --fail-leader, `vanish`, `replace` and `lose` cut the site's line first, so nobody sees a connection close. `kill` and
// `pause` leave the line up, and the other hubs notice a killed process at once.
//
// With --hub-loss, real hubs speak the kernel's TCP, whose packets cross both lines and the distance. The run then moves to a
// network namespace of its own, which needs `unshare`, `ip` and /dev/net/tun, but no root. Otherwise the benchmark plays a
// well-paced TCP: a handshake, slow start from ten segments, headers and acknowledgements. In virtual time a lost segment costs
// a round trip and 0.2 s, and holds up those behind it.
//
// A run with clock_skew_s needs the binary that `crest-bench build` makes. --ask needs --epoch 30s. A failed run keeps its logs
// under $TMPDIR, which should be on a real disk.
//
// # Checks
//
// A run has a violation if:
//
//   - a revision differs from `crest rank --steps` over the acknowledged reports, changes later, or misstates who is missing;
//   - a cut moves, or is over ε from the epoch's end (1 s, or a tenth of the epoch if less);
//   - a link or terminal exceeds its budget;
//   - a report gets no receipt, or another report's `seq`;
//   - no ranking covers every healthy cloudlet, a photo or request fails, or a node dies unasked;
//   - a call is not on the board exactly once.
//
// # Figures
//
// In these names, `*` is `median`, `p99` or `worst`. Below 100 samples `p99` is the worst.
//
//   - `ranking_delay_*_s`: from an epoch's end, or an earlier cut, until a client reads a ranking with every healthy cloudlet.
//   - `steady_delay`, `failover_delay`, `brisk_delay`: the same delay in epochs without a failover; in epochs with
//     `--fail-leader`; and leaving out links of 32 kbps or less.
//   - `photo1_delay_*_s`, `photo3_delay_*_s`: until every ranked event shows one photo, or three, if healthy cloudlets hold them.
//     At most `--settle`.
//   - `call_delay_*_s`: from a call's receipt until a client reads it.
//   - `reports_page_*_s`, `on_demand_*_s`: each reply of `--ask` or `--crowd`.
//   - `bytes_up_mean`, `bytes_both_busiest`, …: IP bytes per cloudlet and epoch.
//   - `budget_share_max`, `uplink_budget_share_max`: the fullest link's and terminal's share of its budget.
//   - `district_delay`: with --district-k, until every district's ranking has been read too.
//   - `district_photo_delay`: until a district's row shows its first photo, over all such rows. `district_rows_short` counts rows
//     that had a photo and showed none.
//   - `recounted_rankings`: with --district-k, the rankings that a count with no code of crest has checked. It trusts only which
//     event each report is of, and where that lies.
//   - `uplink_overflow_bytes`, `hub_line_overflow_bytes`: bytes that found a shared queue full.
//   - `hub_cpu_*_s`, `hub_memory_peak_mb`, `hub_in_mean_kbps`, …: the busiest hub's CPU an epoch, its memory, and its traffic.
//   - `hub_disk_mb`, `hub_disk_growth_mb`: the largest hub's folder at the end, and the most that one grew in an epoch, on
//     average.
//   - `between_hubs_median_kb`, `…_worst_kb`: with --hub-rtt, the IP bytes that all hubs sent each other in an epoch.
//   - `cloudlet_memory_median_mb`, `…_worst_mb`: a cloudlet's own memory at the end, without its program and mapped files.
//   - `replacement_ready_*_s`: with --fail-leader replace, from the empty hub's start until it is ready.
//   - `ack_*_ms`, `send_lag_*_ms`: the wait for a receipt, and how late reports were sent.
//   - `sender_behind`, `sent_after_cut_most`: whether the benchmark sent over 1% of reports ε late, and the most reports that
//     missed an epoch. If it fell behind, lengthen `--epoch`.
//
// Each slow epoch gets a line, in milliseconds:
//
//	Time: epoch 3 took 620 ms: answers 461 (half by 310), rank 120, commit 21, read 18; learnt at -4664; revision 1, 0 pulled, push:p213:0.46s; queued for cores 40%, disk 12%
//
// `answers` is when the last message reached the hub. `rank` is the computing after that, and any wait for a dead cloudlet.
// `commit` is the ledger's write, and `read` the client's poll, at the first hub to have the ranking.
//
// `learnt` is negative if `Learn` ended before the cut. High percentages after `queued` mean that the test machine is the limit.
// To see where the CPU of a --virtual run goes, set `CREST_BENCH_PROFILE=run.prof`, and read that with `go tool pprof -tagfocus
// command=hub run.prof`. A simulation may hold 8 GB.
//
// # On several machines
//
// Each part holds whole meshes, and emulates their links and terminals. Each hub's machine emulates that hub's line. Bytes are
// counted at the cloudlets' links, so they leave out what a hub's line drops. `clock_skew_s` is not applied.
//
// To test real links and power cuts, leave out `--cluster`, and give the node's command. This needs root, and a workload without
// shared lines or stalls. The kernel shapes the rate; add delay and loss on a router. After cutting a cloudlet's power, repeat
// its command. Keep `--dir` on a disk that the cut spares.
//
// With --cluster, a host also takes --hub-rtt, --dark, --calls, and --fail-leader vanish or lose. It sets CREST_TRACE=1, which
// has a hub log every message of the rounds. From that, gather prints when half, nine tenths and all of the fleet had finished
// each phase.
//
// # The hub alone
//
// These benchmarks time a step, and three real hubs under 10,000 cloudlets that share one process. The second needs 32 idle
// cores.
//
//	go test ./internal/lab/sim -run xxx -bench AfterTheLastPush -benchtime 1x
//	go test ./internal/lab/swarm -bench Swarm -benchtime 1x -epoch 30s -epochs 5 -kill-at 5
//
// # Phases and shares
//
// [Gather] also says, for each epoch, when half, 90% and all of the machines had finished each phase, what they did
// meanwhile, and which cloudlets were last. Keep each machine's records in a folder of their own, so that it can
// compare their clocks. journal/where-the-time-goes.md has a worked case.
package bench
