package rules

import "time"

// Action is what a ruling does.
type Action string

// The actions, each with the fields of Ruling that it reads.
const (
	Merge     Action = "merge"      // Events: two or more
	Split     Action = "split"      // Events: one; Lat and Lon, or Name: the part to split off
	KeepApart Action = "keep-apart" // Events: two
	Rename    Action = "rename"     // Events: one; Name
	AddPlace  Action = "add-place"  // Name, Lat, Lon and any Aliases
	AddAlias  Action = "add-alias"  // Aliases; Name of a place, or Events: one
	Resolve   Action = "resolve"    // Events: one
	MarkFalse Action = "mark-false" // Events: one
	Mute      Action = "mute"       // Reporter
	Undo      Action = "undo"       // Undoes
)

// Ruling is a commander's decision. It wins over evidence.
type Ruling struct {
	// Seq counts rulings from 1. The ledger sets it, At and FromEpoch.
	Seq       uint64    `json:"seq"`
	At        time.Time `json:"at"`
	FromEpoch int64     `json:"from_epoch"`

	By     string `json:"by"`
	Note   string `json:"note,omitempty"`
	Action Action `json:"action"`

	Events   []string `json:"events,omitempty"`
	Name     string   `json:"name,omitempty"`
	Aliases  []string `json:"aliases,omitempty"`
	Lat      *float64 `json:"lat,omitempty"`
	Lon      *float64 `json:"lon,omitempty"`
	Reporter string   `json:"reporter,omitempty"`
	Undoes   uint64   `json:"undoes,omitempty"`
}
