// Package store is a cloudlet's durable log of reports, with their photos and
// the cuts that divide the log into epochs.
//
// Nothing is returned before it is on disk. A report's photos are synced first,
// by the caller's goroutine. One writer then commits all waiting reports
// and the log's state together, and only afterwards moves Head and
// answers. Cuts and clock samples take their turn on the same writer.
//
// Each report gets its origin when it is first saved, held or not. One that comes with an
// origin, from a merge or from another cloudlet, keeps it and enters the log once.
//
// A mirrored log has a twin on another machine: a store opened as a copy, which
// adopts what this one exports. Package mirror carries it there.
//
// A store's folder holds:
//
//	reports.db           the log and the state: see package tape
//	reports.witness      a spare of its newest root
//	index/               finds reports in the log, and is made again if it is lost
//	reports.db.damaged   the log as it was before its last repair
//	origins.json         the origins that retries got while they were held
//	ballast              space that is given up when a full disk fails a write
//	photos/              originals, each named by its SHA-256
//	incoming/            uploads in progress, emptied at each start
//
// # Damage and loss
//
// Every report has a checksum, which the cloudlet checks daily. Damaged reports and photos come back from the mirror. Without a
// mirror, a bad page costs its 4 KiB of reports, and the cloudlet is `data-lost`. Read errors for 30 s count as damage.
//
// A repair needs room for a second `reports.db`. Until it has room, or while writes fail, rankings may lack the cloudlet.
//
// The witness remembers a loss through later changes of folder. A loss goes unnoticed only if the witness is deleted or put back
// from a disk image too, and no mirror or hub knows of the reports or of a later start. An image on a disk with another serial
// number is noticed.
//
// Accepting a loss covers only the loss that the hubs have seen, and the lost reports' seq numbers are given out again. On a full
// disk, the cloudlet takes only calls, their senders' later words, texts that it cannot read, corrections, and 16 other reports
// with a contact and an address, even past `disk_gb`.
//
// # Stamps and moves
//
// A cloudlet stamps a report with the hub's time as last heard, plus the machine's uptime since. After a reboot, stamps wait
// until a hub is heard. Reports from earlier boots that never heard a hub count from the last boot. Outside Linux, every restart
// counts as a reboot.
//
// Moves under 50 m are ignored. The hubs follow moves of over 1 km: four at once, and then one in 12 epochs.
package store
