// Package hubs tests the loss of hubs, of their disks and of the network between
// them, on real processes.
package hubs
