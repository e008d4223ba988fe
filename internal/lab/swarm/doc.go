// Package swarm holds a benchmark of real hubs under a fleet too large for one machine to run
// as processes. Its cloudlets share one process. They have the real link and rounds, and no store.
package swarm
