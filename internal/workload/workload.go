package workload

import (
	"time"

	"crest/internal/model/fleet"
	"crest/internal/model/report"
)

// The files of a workload folder. All but the first two are optional.
const (
	ReportsFile   = "reports.jsonl"
	FleetFile     = "fleet.json"
	PlacesFile    = "places.csv"
	FaultsFile    = "faults.json"
	FactsFile     = "facts.jsonl"
	DistrictsFile = "districts.geojson"
)

// HasSlowLink reports whether a cloudlet's link is far below the 64 kbps that crest is built for.
// Delays are measured with and without those.
func HasSlowLink(p fleet.Producer) bool { return p.Kbps <= 32 }

// Line is a report as a cloudlet received it. It leaves out the file's "truth",
// which only scoring code may read.
type Line struct {
	report.Report
	Producer string `json:"producer"`
	// Received sets the report's epoch.
	Received   time.Time `json:"received"`
	PhotoCount int       `json:"photo_count,omitempty"`
	// Seq is the report's position in its cloudlet's log, or 0 if the file does not say.
	Seq uint64 `json:"seq,omitempty"`
}
