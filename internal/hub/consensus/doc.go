// Package consensus replicates a ledger over several hubs with Raft, and tells
// each hub when it leads and how fresh it is.
//
// Raft trusts the disk, so a Node checks the disk against the hub's witness
// first, and keeps a hub that has lost anything out of elections until it has
// caught up. journal/lost-hub-disks.md gives the argument.
//
// A hub that starts with its disk whole may vote at once. It answers readers once it has been level with a leader,
// or has found that there is none to reach.
//
// # Who leads
//
// An idle leader sends two followers about 60 kbit/s. Disks must sync promptly, because a leader that is unheard for 1 s is
// replaced, and so is one whose write takes 1.5 s while the others' disks are quick. Beyond a round trip of 700 ms, hubs wait two
// round trips instead.
//
// The lead also moves to a hub that hears a tenth more of the fleet: in 10 to 20 s. A follower serves cloudlets on TCP meanwhile,
// and may go on doing so. For fewer cloudlets, it moves after they have had no link for 5 minutes.
package consensus
