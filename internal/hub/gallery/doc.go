// Package gallery fetches a few previews and sample texts for each ranked
// event from the cloudlets, and serves them.
//
// What was fetched goes into the ledger with its report, as an item, and the
// ledger derives which event of a ranking an item shows under (show.go). Only
// the photos' bytes are kept here, in files named by their hashes. A hub that
// lacks some gets them from another hub, or from the cloudlet again.
//
// At the leading hub a plan, which does no I/O, runs one search for each event.
// A holder is a cloudlet with reports of an event. Holders list their photos after
// each count (stock.go), and are asked for texts and about past rankings (ask.go).
// A district's rows are searched for only while someone looks (looks.go), and let the board go first (attention.go).
// An item shows in a ranking once its holder has confirmed that it still counts (confirm.go).
// The plan picks among the listed photos (pick.go), and fetches each pick in a transfer
// (transfer.go). The Gallery carries out the plan's orders, each in a goroutine of
// its own, so no cloudlet can hold up another.
//
// # What is shown, and when
//
// Every ranked event gets its first photo before any event gets a second, and past rankings come last. Districts' rows
// wait up to 8 s for the board's first photos. Transfers pause around an
// epoch's end: for about 2 s, or 16 s behind a shared terminal.
//
// Only a cloudlet knows whether its report was corrected or taken back. So a photo or text in doubt shows only once the cloudlet
// confirms it, a round trip after each ranking, or later on a busy or cut link.
//
// A report is in doubt if its sender has sent a correction or an all-clear, if it is a forward in a merged event, or if its event
// was lately closed.
//
// A full-size photo travels only while its cloudlet has no preview to send, on at most half of the budget, or an eighth of a
// budget below 24,000 bytes. A request outlasts cuts, restarts and failovers.
//
// A hub serves the newest 30,000 previews (400 MB), 80,000 texts and 100 full-size photos (200 MB). If it loses `gallery/photos`,
// it fetches them again.
package gallery
