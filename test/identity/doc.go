// Package identity holds generated storms, with and without faults, to the goals
// for right events: few misses, and no change of ID that is not announced.
package identity
