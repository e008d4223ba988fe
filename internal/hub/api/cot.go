package api

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/ranking"
)

const (
	// cotType is not XML's: the reply is one document after another, as a TAK server's stream takes them.
	cotType = "text/plain; charset=utf-8"
	// cotUnknown stands for a height or an error that nobody knows.
	cotUnknown = "9999999"
	// cotCallLife is how long a call stays on a map whose feed has stopped, or has left it out.
	cotCallLife = 5 * time.Minute
)

// The types of events. ATAK expires an atom ("a-") once it is stale, but keeps a spot marker for ever, and draws no task ("t-").
const (
	cotCall     = "a-n-G"
	cotRanked   = "a-u-G"
	cotUnplaced = "t-x-crest"
	cotDelete   = "t-x-d-d"
)

// cotEvent is a Cursor-on-Target 2.0 event. A later one with the same UID replaces it.
type cotEvent struct {
	XMLName  xml.Name  `xml:"event"`
	Version  string    `xml:"version,attr"`
	UID      string    `xml:"uid,attr"`
	Type     string    `xml:"type,attr"`
	How      string    `xml:"how,attr"`
	Exercise string    `xml:"opex,attr,omitempty"`
	Time     time.Time `xml:"time,attr"`
	Start    time.Time `xml:"start,attr"`
	Stale    time.Time `xml:"stale,attr"`
	Point    cotPoint  `xml:"point"`
	Contact  struct {
		Callsign string `xml:"callsign,attr"`
	} `xml:"detail>contact"`
	Remarks string `xml:"detail>remarks"`
	// Deleted and Forced are only in a cotDelete.
	Deleted *cotLink  `xml:"detail>link"`
	Forced  *struct{} `xml:"detail>__forcedelete"`
}

type cotLink struct {
	UID      string `xml:"uid,attr"`
	Relation string `xml:"relation,attr"`
	Type     string `xml:"type,attr"`
}

// cotPoint has strings, since the schema allows no exponent.
type cotPoint struct {
	Lat         string `xml:"lat,attr"`
	Lon         string `xml:"lon,attr"`
	Height      string `xml:"hae,attr"`
	Radius      string `xml:"ce,attr"`
	HeightError string `xml:"le,attr"`
}

// cotOf gives an event of a type. A marker without a position is of a type that no map draws.
func (s *server) cotOf(m marker, ofType string, at time.Time, life time.Duration) ([]byte, error) {
	cluster, at := s.identity(), at.UTC().Truncate(time.Millisecond)
	e := cotEvent{
		Version: "2.0", UID: "crest-" + cluster.ID + "-" + m.id, Type: cotUnplaced, How: "m-r", Time: at, Start: at, Stale: at.Add(life),
		Point: cotPoint{"0", "0", cotUnknown, cotUnknown, cotUnknown}, Remarks: m.remarks,
	}
	if e.Contact.Callsign = m.name; ofType == cotDelete {
		e.Type, e.UID, e.Deleted, e.Forced = cotDelete, e.UID+"-delete", &cotLink{e.UID, "none", cotCall}, &struct{}{}
	} else if m.at != nil {
		e.Type, e.Point = ofType, cotPoint{degrees(m.at.Lat), degrees(m.at.Lon), cotUnknown, strconv.FormatInt(m.radiusM, 10), cotUnknown}
	}
	if cluster.Drill && !m.real {
		e.Exercise = "e"
	}
	data, err := xml.Marshal(e)
	return append(data, '\n'), err
}

// encodeCoT dates a ranking by its epoch, so that a late revision of a past one replaces nothing newer.
func (s *server) encodeCoT(r *ranking.Ranking) (stream []byte, _ error) {
	at := r.EndsAt.Add(time.Duration(r.Revision) * time.Millisecond)
	life, markers := capLifeEpochs*s.Ledger.FirstRules().Settings.Epoch(), markersOf(r)
	unplaced := unplacedRanks(r)
	for i, m := range slices.Concat(markers, s.goneFrom(r, life)) {
		m.remarks += unplaced
		if i == len(markers) { // These are stale at once, and yield to any other feed that still ranks the event.
			at, life = at.Add(-time.Millisecond), 0
		}
		event, err := s.cotOf(m, cotRanked, at, life)
		if stream = append(stream, event...); err != nil {
			return nil, err
		}
	}
	return stream, nil
}

// unplacedRanks tells whoever reads a drawn event which ones the map cannot show.
func unplacedRanks(r *ranking.Ranking) string {
	var ranks []string
	for _, e := range r.Events {
		if e.Location == nil {
			ranks = append(ranks, strconv.Itoa(e.Rank))
		}
	}
	if ranks == nil {
		return ""
	}
	return " Not on the map, for lack of a position: number " + strings.Join(ranks, ", ") + "."
}

// goneFrom returns the markers that r lacks, and that a map may still have from the rankings before it.
func (s *server) goneFrom(r *ranking.Ranking, life time.Duration) (gone []marker) {
	if r.Query != nil {
		return nil
	}
	mapped := map[string]bool{}
	for _, m := range markersOf(r) {
		mapped[m.id] = true
	}
	for _, p := range slices.Backward(s.Ledger.Superseded(r, r.EndsAt.Add(-life))) {
		if p.Epoch > r.Epoch {
			return nil
		}
		earlier, err := s.glanceAt(revisionKey{p.Epoch, p.Revision})
		if err != nil { // a restore or a bad disk has lost it
			continue
		}
		if r.District != "" {
			earlier = earlier.OfDistrict(r.District)
		}
		for _, m := range markersOf(cmp.Or(earlier, r)) {
			if !mapped[m.id] {
				mapped[m.id] = true
				gone = append(gone, marker{id: m.id, name: m.id + " is no longer ranked", at: coarse(m.at), radiusM: unknownM})
			}
		}
	}
	return gone
}

func (s *server) callsCoT() callsFormat {
	return callsFormat{name: "crest-calls.cot", contentType: cotType, row: s.cotOfCall, closedWithin: 2 * cotCallLife}
}

func (s *server) cotOfCall(row *calls.Row) ([]byte, error) {
	if row.State != call.Open && row.State != call.Acknowledged {
		return s.cotOf(marker{id: row.ID, name: fmt.Sprintf("Call %s, %s", row.ID, row.State), real: row.Real}, cotDelete, s.Now(), cotCallLife)
	}
	return s.cotOf(s.markerOfCall(row), cotCall, s.Now(), cotCallLife)
}
