// Package report defines a citizen's report as phones send it.
package report

import (
	"reflect"
	"strings"
	"time"
)

// Crowd is the one reporter of all who use the form past their address's limit. Their reports are saved, and share a vote.
const Crowd = FormPrefix + "crowd"

// FormPrefix starts every id and reporter that the form makes up.
const FormPrefix = "form-"

// Report is what one person sent. Every field is optional.
type Report struct {
	// ID is chosen by the sender, so that a retry is saved once.
	ID string `json:"id,omitempty"`
	// Reporter names the sending device. A report without one is its own reporter.
	Reporter string `json:"reporter,omitempty"`
	// Time is the phone's claim. It never decides the epoch.
	Time string   `json:"time,omitempty"`
	Text string   `json:"text,omitempty"`
	Tags []string `json:"tags,omitempty"`

	// Location is the phone's pin as it was sent, even if that is not on earth.
	Location *Location `json:"location,omitempty"`
	// Place is where the event is, as typed: an address, a name, or a position in any notation.
	Place string `json:"place,omitempty"`
	// Landmark says only that the event is near it.
	Landmark *Landmark `json:"landmark,omitempty"`
	// Here means that the event is at the cloudlet itself.
	Here bool `json:"here,omitempty"`
	// Relayed means that the sender was not at this cloudlet, as with an import. Its site then says nothing of the event.
	Relayed bool `json:"relayed,omitempty"`
	// PhotoLocation is where the first photo that says so was taken.
	PhotoLocation *Location `json:"photo_location,omitempty"`

	// Danger is the sender's own word that a life is in danger now.
	Danger bool `json:"danger,omitempty"`
	// NoDanger is the sender's own word that none is. It keeps a report off the list of possible pleas, and unmakes no call.
	NoDanger bool `json:"no_danger,omitempty"`
	// Contact is how responders can reach the sender. It must never reach a viewer.
	Contact string `json:"contact,omitempty"`
	// People is how many need help, and WaterCm how deep the water is there, as the sender answered. 0 is no answer.
	People  int32 `json:"people,omitempty"`
	WaterCm int32 `json:"water_cm,omitempty"`

	// Row sums up the cells of the file's row that an import made this report of, however they were read.
	Row Key `json:"import_row,omitempty,string"`
	// Marks sums up those of its cells that are not read, and may tell its household from another.
	Marks Marks `json:"import_marks,omitempty"`
	// Remarks are its other cells with words, under their columns' names. They reach whoever reads a call, and never the rules.
	Remarks string `json:"import_remarks,omitempty"`
	// Unknown is a JSON object of the fields that were sent and that crest does not read. Only exports show it.
	Unknown string `json:"unknown_fields,omitempty"`

	// Corrects, unless zero, is the seq that this cloudlet gave an earlier report of the same reporter,
	// which this one replaces. In a saved report it may be another version than the sender named: see family.Log.
	Corrects uint64 `json:"corrects,omitempty"`
	// CorrectsID is that report's ID. It holds in any log.
	CorrectsID string `json:"corrects_id,omitempty"`
	// CorrectsOrigin is that report's origin, which holds in any log too, and also for a report without an ID.
	CorrectsOrigin OriginID `json:"corrects_origin,omitzero"`
	// Withdraws means that this correction takes that report back, and says nothing itself.
	Withdraws bool `json:"withdraws,omitempty"`
	// Replaced is set by a cloudlet on a version that did not stand when it was saved.
	Replaced bool `json:"replaced,omitempty"`
	// ReplacedBy is set on a withdrawal that a cloudlet wrote itself. It names the version, at another cloudlet, that stands instead.
	ReplacedBy OriginID `json:"replaced_by,omitzero"`
	// PhotosOnly is set by a cloudlet on a form's version that only changes its photos. That is no vote: the report that
	// it corrects goes on counting, with its own age, and has these photos. Corrects never names such a version.
	PhotosOnly bool `json:"photos_only,omitempty"`
	// FormerSite is where this report was saved. Only a cloudlet that has ever been moved sets it.
	FormerSite *Site `json:"former_site,omitempty"`

	// Origin is given by the cloudlet that saves the report first. Parse never takes it from a sender.
	Origin Origin `json:"crest_origin,omitzero"`
	// Precedes is set by a cloudlet on a report that entered its log late, by a merge or a transfer. By its
	// origin's time it belongs before the report with this seq. That is its own, if no newer one was there.
	Precedes uint64 `json:"precedes,omitempty"`
	// CountedElsewhere marks a copy that never counts in this log. It still replaces the report that it corrects.
	CountedElsewhere bool `json:"counted_elsewhere,omitempty"`
	// LapsesAt is set on a copy of a report that a ranking has counted. It is when the original leaves the window.
	LapsesAt time.Time `json:"lapses_at,omitzero"`
	// LapsesIf, unless zero, means that the first cloudlet never heard of that ranking. It is the hash that the ranking's cut must have.
	LapsesIf uint64 `json:"lapses_if,omitempty,string"`
	// LapsesIfLater has the hashes of the later cuts that may have counted it unheard, if that first one did not.
	LapsesIfLater Hashes `json:"lapses_if_later,omitempty"`
	// Again is set by a cloudlet on a report that its log has at an earlier seq too, where it has stopped counting.
	Again bool `json:"again,omitempty"`
	// Format is set by a migration, to the earlier format of the log that saved the report first.
	Format uint8 `json:"crest_format,omitempty"`
}

// CarriedTo reports whether r, in the log of a producer, is a copy of a report that another saved first.
func (r *Report) CarriedTo(producer string) bool {
	return r.Origin.ID.Producer != "" && r.Origin.ID.Producer != producer
}

// PhotosOf returns the seq of the report that r only gives other photos, or zero.
func (r *Report) PhotosOf() uint64 {
	if !r.PhotosOnly {
		return 0
	}
	return r.Corrects
}

// Restates reports whether r is a form's version that says just what an earlier one does. A program's correction always counts anew.
func (r *Report) Restates(earlier *Report) bool {
	sameWords := reflect.DeepEqual(r.Words(), earlier.Words())
	return strings.HasPrefix(r.ID, FormPrefix) && !r.Standing().Withdraws && sameWords
}

// Words returns what r says and who says it: all but its ID, its target, and what a cloudlet or an import adds.
func (r *Report) Words() Report {
	return Report{
		Reporter: r.Reporter, Time: r.Time, Text: r.Text, Tags: r.Tags, Danger: r.Danger, Contact: r.Contact, Withdraws: r.Withdraws,
		Location: r.Location, Place: r.Place, Landmark: r.Landmark, Here: r.Here, Relayed: r.Relayed, PhotoLocation: r.PhotoLocation,
		People: r.People, WaterCm: r.WaterCm, NoDanger: r.NoDanger,
	}
}

// Standing returns what counts of a saved report. Of one that was replaced before it
// came, that is only its own replacing of another.
func (r *Report) Standing() *Report {
	if !r.Replaced {
		return r
	}
	return r.AsWithdrawal()
}

// AsWithdrawal returns a report that replaces what r replaces, and says nothing itself.
func (r *Report) AsWithdrawal() *Report {
	return &Report{
		ID: r.ID, Reporter: r.Reporter, Origin: r.Origin, Precedes: r.Precedes,
		Corrects: r.Corrects, CorrectsID: r.CorrectsID, CorrectsOrigin: r.CorrectsOrigin, Withdraws: true,
	}
}

// Typed returns what the sender wrote of the event: the text, and then the place.
func (r *Report) Typed() string {
	if r.Text == "" || r.Place == "" {
		return r.Text + r.Place
	}
	return r.Text + " — " + r.Place
}

// RemarksFollow stands between the typed words of a call and its Remarks.
const RemarksFollow = " ‖ "

// IsCorrection reports whether r names an earlier report.
func (r *Report) IsCorrection() bool {
	return r.Corrects != 0 || r.CorrectsID != "" || !r.CorrectsOrigin.IsZero()
}

// Landmark is a known place, in degrees.
type Landmark struct {
	Name string  `json:"name,omitempty"`
	Lat  float64 `json:"lat"`
	Lon  float64 `json:"lon"`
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
	Status   int      `json:"status"`
	Producer string   `json:"producer,omitempty"`
	Seq      uint64   `json:"seq,omitempty"`
	Origin   OriginID `json:"origin,omitzero"`
	Error    string   `json:"error,omitempty"`
	// Copy is set beside a 409 from /v1/reports/saved if the report is a copy of the saved one. See IsCopyOf.
	Copy bool `json:"copy,omitempty"`
	// Namesake is set there instead if the two are of different households. See Marks.
	Namesake bool `json:"namesake,omitempty"`
	// Unmarked is set by /v1/reports/saved if the saved report was made of other cells, and has no Marks to say which.
	Unmarked bool `json:"unmarked,omitempty"`
	// Unnoted is set there if the saved report stands, and none of its versions has all the asked report's Remarks.
	Unnoted bool `json:"unnoted,omitempty"`
	// NotedOver counts its versions if one has them, and later Remarks have replaced those. It is Unnoted all the same if one that was replaced tells of danger.
	NotedOver int `json:"noted_over,omitempty"`
}
