package call

import (
	"fmt"
	"slices"
)

// Report is what a crew says from a scene.
type Report string

// The reports.
const (
	Arrived Report = "arrived"
	// Rescued closes the calls, but for any with a message that no commander has seen.
	Rescued Report = "rescued"
	// NobodyFound opens the calls again, and hands them back to the commanders.
	NobodyFound Report = "nobody-found"
)

// UnmarshalText refuses any other report.
func (r *Report) UnmarshalText(text []byte) error {
	if *r = Report(text); !slices.Contains([]Report{Arrived, Rescued, NobodyFound}, *r) {
		return fmt.Errorf("there is no report %q; use %s, %s or %s", text, Arrived, Rescued, NobodyFound)
	}
	return nil
}

// Reporting returns a decision as a crew's report.
func (d Decision) Reporting(r Report) Decision {
	switch d.Report = r; r {
	case Rescued:
		d.State = Closed
	case NobodyFound:
		d.State, d.Owner = Open, new("")
	}
	return d
}
