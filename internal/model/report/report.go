// Package report defines a citizen's report as phones send it.
package report

// Report is what one person sent. Every field is optional.
type Report struct {
	// ID is chosen by the sender, so that a retry is saved once.
	ID string `json:"id,omitempty"`
	// Reporter names the sending device. A report without one is its own reporter.
	Reporter string `json:"reporter,omitempty"`
	// Time is the phone's claim. It never decides the epoch.
	Time     string    `json:"time,omitempty"`
	Text     string    `json:"text,omitempty"`
	Tags     []string  `json:"tags,omitempty"`
	Location *Location `json:"location,omitempty"`
	// Corrects, unless zero, is the seq that this cloudlet gave an earlier report of
	// the same reporter. This report replaces it.
	Corrects uint64 `json:"corrects,omitempty"`
}

// Location is a pin in degrees. Zero in both Lat and Lon means no pin, and a
// zero AccuracyM means that the phone gave none.
type Location struct {
	Lat       float64 `json:"lat"`
	Lon       float64 `json:"lon"`
	AccuracyM float64 `json:"accuracy_m,omitempty"`
}

// Receipt is a cloudlet's proof that it saved a report.
type Receipt struct {
	Producer string `json:"producer"`
	Seq      uint64 `json:"seq"`
}

// Outcome is a cloudlet's answer for one line of a batch: the HTTP status that
// the report alone would have got, and its receipt or error.
type Outcome struct {
	Status   int    `json:"status"`
	Producer string `json:"producer,omitempty"`
	Seq      uint64 `json:"seq,omitempty"`
	Error    string `json:"error,omitempty"`
}
