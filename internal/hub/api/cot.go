package api

import (
	"cmp"
	"encoding/xml"
	"slices"
	"strconv"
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
}

// cotPoint has strings, since the schema allows no exponent.
type cotPoint struct {
	Lat         string `xml:"lat,attr"`
	Lon         string `xml:"lon,attr"`
	Height      string `xml:"hae,attr"`
	Radius      string `xml:"ce,attr"`
	HeightError string `xml:"le,attr"`
}

// cotOf gives a spot on the map, or for a marker without a position an event of a type that is no place.
func (s *server) cotOf(m marker, at time.Time, life time.Duration) ([]byte, error) {
	cluster, at := s.identity(), at.UTC().Truncate(time.Millisecond)
	e := cotEvent{
		Version: "2.0", UID: "crest-" + cluster.ID + "-" + m.id, Type: "b-x-crest", How: "m-r", Time: at, Start: at, Stale: at.Add(life),
		Point: cotPoint{"0", "0", cotUnknown, cotUnknown, cotUnknown}, Remarks: m.remarks,
	}
	if e.Contact.Callsign = m.name; m.at != nil {
		e.Type, e.Point = "b-m-p-s-m", cotPoint{degrees(m.at.Lat), degrees(m.at.Lon), cotUnknown, strconv.FormatInt(m.radiusM, 10), cotUnknown}
	}
	if cluster.Drill {
		e.Exercise = "e"
	}
	data, err := xml.Marshal(e)
	return append(data, '\n'), err
}

// encodeCoT dates a ranking by its epoch, so that a late revision of a past one replaces nothing newer.
func (s *server) encodeCoT(r *ranking.Ranking) (stream []byte, _ error) {
	at := r.EndsAt.Add(time.Duration(r.Revision) * time.Millisecond)
	life, markers := capLifeEpochs*s.Ledger.FirstRules().Settings.Epoch(), markersOf(r)
	for i, m := range slices.Concat(markers, s.goneFrom(r, life)) {
		if i == len(markers) { // These are stale at once, and yield to any other feed that still ranks the event.
			at, life = at.Add(-time.Millisecond), 0
		}
		event, err := s.cotOf(m, at, life)
		if stream = append(stream, event...); err != nil {
			return nil, err
		}
	}
	return stream, nil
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
		earlier, err := s.Ledger.Revision(p.Epoch, p.Revision)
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
	return callsFormat{name: "crest-calls.cot", contentType: cotType, row: func(row *calls.Row) ([]byte, error) {
		if row.State != call.Open && row.State != call.Acknowledged {
			return s.cotOf(s.markerOfCall(row), s.Now(), 0)
		}
		return s.cotOf(s.markerOfCall(row), s.Now(), cotCallLife)
	}}
}
