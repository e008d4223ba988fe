package report

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	fastjson "github.com/segmentio/encoding/json"

	"crest/internal/model/plight"
)

// Parse reads and normalizes one report in JSON, as phones send it: any field
// may be absent, null or empty, unknown fields are ignored, and time may be
// anything. The result has yet to be validated.
func Parse(data []byte) (Report, error) {
	r, err := decode(data)
	r.Normalize()
	return r, err
}

// NoFix is the warning for a pin at 0, 0, or half a pin.
const NoFix = "the position lacks lat or lon, or is 0, 0, as from a phone that has no fix, so it is not used; name the place, or give the position of the scene"

// AtZero reports whether r has a pin at 0, 0, which Normalize removes.
func (r *Report) AtZero() bool {
	return r.Location != nil && r.Location.Lat == 0 && r.Location.Lon == 0
}

// members are those of a report's JSON that are read.
type members struct {
	ID, Reporter, Time, Text, Tags, Location, Place, Landmark, Here json.RawMessage
	Danger, Contact, Corrects, Withdraws, Relayed                   json.RawMessage

	NoDanger       json.RawMessage `json:"no_danger"`
	PhotoLocation  json.RawMessage `json:"photo_location"`
	CorrectsID     json.RawMessage `json:"corrects_id"`
	CorrectsOrigin json.RawMessage `json:"corrects_origin"`
	Row            json.RawMessage `json:"import_row"`
	Marks          json.RawMessage `json:"import_marks"`
	Remarks        json.RawMessage `json:"import_remarks"`
	People         json.RawMessage
	WaterCm        json.RawMessage `json:"water_cm"`
}

func decode(data []byte) (Report, error) {
	if len(data) > MaxJSONBytes {
		return Report{}, fmt.Errorf("the report's JSON is %w; send at most %d bytes, and photos as multipart file parts",
			ErrTooLarge, MaxJSONBytes)
	}
	data = bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\uFEFF")))
	if len(data) == 0 {
		return Report{}, nil
	}
	var in members
	if err := unmarshal(data, &in); err != nil {
		cause := "it is not an object"
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			cause = fmt.Sprintf("%v at byte %d", syntax, syntax.Offset)
		}
		return Report{}, fmt.Errorf(`the report is not valid JSON (%s); send an object like {"text": "Pelican Bridge is down"}`, cause)
	}
	var r Report
	var f fields
	f.read(in.ID, &r.ID, "id", "a string")
	f.read(in.Reporter, &r.Reporter, "reporter", "a string")
	f.read(in.Text, &r.Text, "text", "a string")
	f.read(in.Tags, &r.Tags, "tags", "a list of strings")
	r.Location = f.location(in.Location, "location")
	f.read(in.Place, &r.Place, "place", "a string")
	f.read(in.Landmark, &r.Landmark, "landmark", `an object like {"name": "Mill Bridge", "lat": 29.31, "lon": -89.92}`)
	f.read(in.Here, &r.Here, "here", "true")
	f.read(in.Relayed, &r.Relayed, "relayed", "true")
	r.PhotoLocation = f.location(in.PhotoLocation, "photo_location")
	f.read(in.Danger, &r.Danger, "danger", "true")
	f.read(in.NoDanger, &r.NoDanger, "no_danger", "true")
	f.read(in.Contact, &r.Contact, "contact", "a string")
	f.read(in.Corrects, &r.Corrects, "corrects", "the seq of a receipt")
	f.read(in.CorrectsID, &r.CorrectsID, "corrects_id", "a string")
	f.read(in.CorrectsOrigin, &r.CorrectsOrigin, "corrects_origin", "the origin of a receipt")
	f.read(bytes.Trim(in.Row, `"`), &r.Row, "import_row", "a number in a string")
	f.read(in.Marks, &r.Marks, "import_marks", "a string")
	f.read(in.Remarks, &r.Remarks, "import_remarks", "a string")
	f.read(in.Withdraws, &r.Withdraws, "withdraws", "true")
	r.People, r.WaterCm = Amount(string(in.People), plight.MostPeople), Amount(string(in.WaterCm), plight.MostWaterCm)
	if !empty(in.Time) && unmarshal(in.Time, &r.Time) != nil {
		r.Time = string(bytes.ToValidUTF8(in.Time, nil))
	}
	return r, f.err
}

// maxFastDepth bounds the stack of the fast decoder, which has no limit of its own.
const maxFastDepth = 256

// unmarshal is a variable so that a test can compare it with the standard library's, which takes nearly twice as long.
var unmarshal = func(data []byte, into any) error {
	switch into.(type) {
	case *uint64, *Key: // The fast one lets some overflow.
		return json.Unmarshal(data, into)
	}
	mayNestDeeply := bytes.Count(data, []byte("["))+bytes.Count(data, []byte("{")) > maxFastDepth
	if mayNestDeeply || fastjson.Unmarshal(data, into) != nil {
		return json.Unmarshal(data, into) // Its errors say where the fault is.
	}
	return nil
}

// Amount reads a count or a depth, up to most. Anything but a number is 0, since a bad answer must not lose a plea.
func Amount(text string, most int32) int32 {
	n, err := strconv.ParseFloat(strings.Trim(text, `" `), 64)
	if err != nil || !finite(n) {
		return 0
	}
	return int32(min(max(math.Round(n), 0), float64(most)))
}

// fields decodes JSON members, and keeps the first error.
type fields struct{ err error }

func (f *fields) read(raw json.RawMessage, into any, name, want string) {
	if f.err == nil && !empty(raw) && unmarshal(raw, into) != nil {
		f.err = fmt.Errorf("%s has the wrong type; send %s, or leave it out", name, want)
	}
}

func (f *fields) location(raw json.RawMessage, name string) *Location {
	if empty(raw) {
		return nil
	}
	var in struct {
		Lat, Lon, Latitude, Longitude, Lng, Coordinates json.RawMessage
		AccuracyM                                       json.RawMessage `json:"accuracy_m"`
	}
	var l Location
	f.read(raw, &in, name, `an object like {"lat": 29.31, "lon": -89.92}`)
	f.read(in.Lat, &l.Lat, name+".lat", "a number of degrees")
	f.read(in.Lon, &l.Lon, name+".lon", "a number of degrees")
	f.read(in.AccuracyM, &l.AccuracyM, name+".accuracy_m", "a number of metres")
	otherNames := !empty(in.Latitude) || !empty(in.Longitude) || !empty(in.Lng) || !empty(in.Coordinates)
	if empty(in.Lat) && empty(in.Lon) && !otherNames {
		return nil
	}
	if empty(in.Lat) || empty(in.Lon) {
		return &Location{} // It is left out with a warning, like any pin at 0, 0.
	}
	return &l
}

func empty(raw json.RawMessage) bool {
	switch string(raw) {
	case "", "null", `""`, "[]", "{}":
		return true
	}
	return false
}
