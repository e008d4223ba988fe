// Package operations lets one cluster go from a drill to a storm. Service starts an operation, and opens or purges the ended ones for readers.
// Lead has the cloudlets follow. The ledger's part is in its operation.go, and journal/operations.md has the reasons.
//
// # What an operation keeps
//
// Event IDs, announcements' numbers and each cloudlet's seq go on counting, so none is used twice. Hidden photos stay hidden, and
// accepted losses are left behind.
//
//   - In doubt, a report is real. That goes for one that a cloudlet saved after a reboot without a link, for a plea that a disk
//     holds for its mirror without knowing of the drill, and for the last 9 s of a drill for each day that the cloudlet had been away, up to a minute.
//     If the cloudlet has missed the last `crest accept-clock`, that step is in doubt too.
//   - A report that is carried by hand keeps its time, so a drill's export or bundle adds nothing to a storm: its reports count
//     as saved before. Nor do the decisions that a site's staff made on actors' calls alone. Of a purged operation, an export adds only
//     what the hubs may lack: it marks as `seen` each call that a commander is known to have acted on.
//   - A phone or an import may use an `id` of an ended operation again, and gets a new receipt.
//   - A cloudlet restarts as it follows, and refuses connections for a moment. One that runs an earlier release follows once it
//     is upgraded, and its real calls arrive meanwhile.
//
// `--carry` takes along every row that is not closed, whole: its IDs, version, messages, counts, decisions and waiting answers.
// A closed row of the same sender goes along only if the open one would be different without it. The hubs first sort the next
// journal in memory, and refuse the switch if any row would change. A decision that overtakes it has it worked out anew. Texts that crest could not read count as
// calls here. Possible pleas always go along, also through a drill. Incidents in hand go with `--carry`. A closed call that its cloudlet has yet to
// send is left out when it comes, in any later operation, and a copy of one arrives closed. If its caller has written since, unheard, it is open again.
// cloudlet/store/follow_calls.go lists what else a cloudlet keeps.
//
// Before a drill, the hubs ask every cloudlet that they have ever counted. They refuse while one does not answer or a call is
// open, since real people would be taken for actors. Such a cloudlet must return, or be retired. A report that a cloudlet saves
// before its form says "exercise" is real, and so is one whose sender says that it is no drill. Its call shows in the drill, with `real` set and `exercise` false in every format.
// Unless it is closed, it goes on to the next operation with its sender's later words and the decisions on it. Each cloudlet is told
// who those senders are, and keeps what they have written there. Into another drill, the message that shows a sender to be real goes along even if it is closed. The
// first rankings of an operation also count the real reports that the last had not ranked, copies that were carried by hand too.
// If a sender's word that it is no drill comes only after the switch, the hubs and the cloudlets fetch their messages from the ended drill: see recall.go.
// Its purge waits for such words. Any word from before a switch brings its sender's closed call back from a real operation in the same way.
//
// # Ended operations
//
// Reading one serves rankings, events, incidents, calls, rulings, steps and the timeline, but nothing that needs a cloudlet. A
// hub that was added later has no previews of photos. A hub keeps one ended operation open at a time, and first sorts its calls
// again. `crest export` and `crest audit` cover the running one.
//
// A backup holds the ended operations too. Restoring one from an earlier operation does not bring that operation back: the
// witnesses and the cloudlets remember the switch. The hubs file the backup as the ended operation, begin the running one again,
// with the real rows that are not closed in the backup, unless that operation is purged. The cloudlets send the rest. The running
// operation's decisions and rulings are lost, but its event IDs stay if a hub's witness survives.
//
// # Exports and purges
//
// A call that was carried over stays until the later operation is purged too. So does a report that gives only an address, if
// its sender's call may have been waiting at a cloudlet that was away, or did not answer at the switch. An export has operation.json, rankings.jsonl (the
// newest revision of each epoch, followed by its districts), calls.jsonl (with each message, decision and possible plea),
// calls.csv, incidents.jsonl and changes.json, and unless it is redacted, rulings.json and timeline.csv.
//
// Of several hubs, each restarts once, and the leader last. A hub also deletes the folders that restores have set aside since
// that operation began. If a backup from before a purge is restored, the hubs purge the operation again.
package operations
