// Package rollout upgrades the fleet. It takes a signed release to every hub, and from the leader to every cloudlet in reach. The hubs then switch
// between two cuts, and a cloudlet follows whichever release its hub runs, then or whenever it returns. journal/upgrades.md has the reasons.
//
// A patch travels behind all other traffic, in at most a third of a cloudlet's budget, and resumes after a cut. To apply it, a
// cloudlet holds its program in memory for a few seconds. A cancellation needs a majority of the hubs, or all of them once the
// leader has proposed the switch.
//
// A node keeps its releases in dir/releases. A hub that is restored with the fleet's release runs that program if its installed
// binary has an earlier dialect. A binary that is installed later by hand wins.
package rollout
