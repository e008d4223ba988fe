package inquiry

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/photo"
	"crest/internal/step/feature"
)

// ErrBadPage refuses a position that no page gave.
var ErrBadPage = errors.New(`"after" must be the "next" of an earlier page of this event`)

// Query asks for a page of the reports that one ranking counts for an event.
type Query struct {
	Event    uint64
	Epoch    int64
	Revision int
	// After is zero for the first page.
	After position
	Limit int
	// Districts, unless empty, leaves out the reports that lie in others.
	Districts access.Districts
}

// position is a report's place in the order of all.
type position struct {
	Milli    int64
	Producer string
	Seq      uint64
}

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Milli, q.Milli), cmp.Compare(p.Producer, q.Producer), cmp.Compare(p.Seq, q.Seq))
}

// stampAt gives the position as one cloudlet must compare its own reports with it.
func (p position) stampAt(producer string) photo.Stamp {
	if p == (position{}) {
		return photo.Stamp{}
	}
	return photo.Stamp{Seq: [...]uint64{math.MaxUint64, p.Seq, 0}[1+cmp.Compare(producer, p.Producer)], Received: time.UnixMilli(p.Milli)}
}

func (q Query) next(after position) string {
	data, _ := json.Marshal([]any{q.Event, q.Epoch, q.Revision, after.Milli, after.Producer, after.Seq}) // these always encode
	return base64.RawURLEncoding.EncodeToString(data)
}

// Continue makes q ask for the page after the one with this Next, from the same ranking.
func (q *Query) Continue(next string) error {
	data, err := base64.RawURLEncoding.DecodeString(next)
	if err != nil || json.Unmarshal(data, &[]any{&q.Event, &q.Epoch, &q.Revision, &q.After.Milli, &q.After.Producer, &q.After.Seq}) != nil {
		return ErrBadPage
	}
	return nil
}

// Page is some of an event's reports, newest first.
type Page struct {
	Event    string `json:"event"`
	Epoch    int64  `json:"epoch"`
	Revision int    `json:"revision"`
	// Total counts the event's reports at the cloudlets that answered.
	Total   int      `json:"total"`
	Reports []Report `json:"reports"`
	// Elsewhere counts those that this page leaves out, since they lie outside the reader's districts.
	Elsewhere int `json:"elsewhere,omitempty"`
	// Places are those that this page's reports name, the most named first.
	Places []Place `json:"places"`
	// Missing lists the cloudlets whose reports this page may lack.
	Missing  []Absent `json:"missing"`
	Complete bool     `json:"complete"`
	Next     string   `json:"next,omitempty"`
}

// Report is one report, with the place that the ranking gave it.
type Report struct {
	Producer   string            `json:"producer"`
	Seq        uint64            `json:"seq"`
	Received   time.Time         `json:"received"`
	Reporter   string            `json:"reporter,omitempty"`
	Text       string            `json:"text"`
	Tags       []string          `json:"tags,omitempty"`
	Danger     bool              `json:"danger"`
	Location   *ranking.Location `json:"location"`
	PrecisionM int32             `json:"precision_m,omitempty"`
	// AtCloudlet means that Location is only where the sender reported from.
	AtCloudlet bool     `json:"at_cloudlet,omitempty"`
	Places     []string `json:"places,omitempty"`
	// Shortened means that the whole report was too long for its link.
	Shortened bool `json:"shortened,omitempty"`
}

// Place is a name or an address.
type Place struct {
	Name    string `json:"name"`
	Address bool   `json:"address"`
	Reports int    `json:"reports"`
	// Location is that of the newest report that names it and has one.
	Location *ranking.Location `json:"location"`

	key string
}

// Absent is a cloudlet that did not answer.
type Absent struct {
	ID     string         `json:"id"`
	Reason ranking.Reason `json:"reason"`
}

func (p *Page) add(item *ledger.Item, f *feature.Features, shortened bool) {
	r := Report{
		Producer: item.Cloudlet, Seq: item.Seq, Received: item.Received, Reporter: item.Content.Reporter,
		Text: item.Content.Typed(), Tags: item.Content.Tags, Danger: f.Danger, Shortened: shortened,
	}
	if f := f.ForPresentSite(); f.Source != feature.Nowhere {
		lat, lon := f.Place.Degrees()
		r.Location, r.PrecisionM, r.AtCloudlet = &ranking.Location{Lat: lat, Lon: lon}, f.PrecisionM, f.Source == feature.Site
	}
	for _, phrase := range f.Phrases {
		i := slices.IndexFunc(p.Places, func(known Place) bool { return known.key == phrase.Names[0] })
		if i < 0 {
			i, p.Places = len(p.Places), append(p.Places, Place{Name: phrase.Text, Address: phrase.Address, key: phrase.Names[0]})
		}
		if p.Places[i].Reports++; p.Places[i].Location == nil && !r.AtCloudlet {
			p.Places[i].Location = r.Location
		}
		r.Places = append(r.Places, phrase.Text)
	}
	p.Reports = append(p.Reports, r)
}
