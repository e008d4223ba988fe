// Package mirror keeps a copy of a cloudlet's log in a second process on the
// site's own network. A Server holds the copy. The cloudlet's Keeper dials it,
// decides which of the two is behind, and then sends it every commit.
//
// The cloudlet commits first, so a mirror is never ahead of a cloudlet whose disk
// is sound. One that is ahead proves that the cloudlet has lost something.
//
// # Held reports
//
// A cloudlet that is empty or rolled back, or has a new or copied witness, must ask its mirror for the next `seq`. While the
// mirror is down, the cloudlet holds new reports on disk, answers 202, and is missing from rankings. Calls still travel, with a
// `seq` of 0, and `crest export` includes held reports.
//
// Once the mirror answers, held reports count from their arrival, plus any time that the machine was off. A report whose `id` is
// taken becomes `ID~HASH`. After a restore from the mirror, photos that do not fit are fetched when wanted.
//
// If the cloudlet's witness is gone and the mirror did not see the cloudlet stop, the cloudlet is `data-lost`.
//
// # Limits
//
//   - Reports and staff's decisions that the mirror lacks are lost with the cloudlet's disk.
//   - If the witness is lost too, and no ranking counted those reports, only the mirror can notice the loss. The mirror cannot
//     notice if the restarted cloudlet never reached it, or if it stalled only in the last 2 s.
//   - A cloudlet that is put back from its own disk image while the mirror is down passes as complete, unless a hub has heard a
//     later start or cut. When the mirror returns, the two logs merge (reconcile.go): one side's later reports get new `seq`
//     numbers, and count from then.
//   - A mirror notices only clones that reach it.
//   - A mirror checks reports daily, and photos when they are read. An unreadable photo holds the mirror up until it is moved
//     away.
package mirror
