// Package monitor tells what is wrong with a hub, and what it hears of the rest of the cluster.
//
// A cloudlet tells the hub of a grave trouble within a second, and of other troubles within 30 s. One that is away keeps its last
// known troubles, and a new leader has no figures for it. It shows as silent after 75 s, or after a shorter epoch, but at least
// 10 s. A follower's trouble is grave only in its own status.
package monitor
