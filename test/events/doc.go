// Package events ranks small scenes whose true events are plain, and checks that each
// is shown once, under its own ID, kind and place.
package events
