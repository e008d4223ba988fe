// Package proof holds the proof of a ranking to hostile workloads: it must be quick,
// and must let no heavy group of reports pass in silence.
package proof
