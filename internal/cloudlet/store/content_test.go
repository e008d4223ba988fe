package store

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"crest/internal/model/report"
)

// everything has every field of format 4 set.
var everything = report.Report{
	ID: "b", Reporter: "ana", Time: "t", Text: "fire", Tags: []string{"x"}, Location: &report.Location{Lat: 1, Lon: 2, AccuracyM: 4},
	Place: "Elm", Landmark: &report.Landmark{Name: "Mill", Lat: 1, Lon: 2}, Here: true, PhotoLocation: &report.Location{Lat: 2, Lon: 1},
	Danger: true, Contact: "555", Corrects: 1, CorrectsID: "a", Withdraws: true, Replaced: true, Relayed: true, PhotosOnly: true,
}

// withOrigins returns a report with the fields of format 5 too.
func withOrigins(r report.Report) report.Report {
	r.People, r.WaterCm, r.Format = 4, 50, 4
	id := func(counter uint64) report.OriginID { return report.OriginID{Producer: "p", Boot: 9, Counter: counter} }
	r.Origin = report.Origin{ID: id(2), Site: &report.Site{Lat: 1, Lon: 2}, Earliest: time.Unix(0, 3).UTC(), Latest: time.Unix(0, 4).UTC()}
	r.CorrectsOrigin, r.ReplacedBy, r.Precedes, r.CountedElsewhere, r.Again, r.Row = id(1), id(3), 1, true, true, 6
	return r
}

// These bytes are on cloudlets' disks, and never change.
const (
	one, two, four = "\x3f\xf0\x00\x00\x00\x00\x00\x00", "\x40\x00\x00\x00\x00\x00\x00\x00", "\x40\x10\x00\x00\x00\x00\x00\x00"

	firstPart  = "\x01b\x03ana\x01t\x04fire\x01\x01x\x01" + one + two + four + "\x00"
	secondPart = "\x03Elm\x01\x04Mill" + one + two + "\x01\x01" + two + one + "\x00\x00\x00\x00\x00\x00\x00\x00\x01\x03555\x01\x01a\x01"

	boot       = "\x01p\x00\x00\x00\x00\x00\x00\x00\x09"
	originPart = "\xff\xff\x7e\x02" + boot + "\x01\x02\x04\x01\x06\x01\x08\x01\x01\x09\x06\x03" + boot
)

func TestContentKeepsItsBytes(t *testing.T) {
	e, imported := everything, withOrigins(everything)
	imported.Marks, imported.Remarks = "m", "Pets: 2"
	imported.Unknown, imported.LapsesAt, imported.LapsesIf, imported.LapsesIfLater = "{}", time.UnixMilli(3).UTC(), 7, report.Hashes{8}
	annexed := strings.Replace(firstPart, "\x01t", "\x1c\xff\xfe\x01t\x01m\x07Pets: 2\x02{}\x01\x06\x07\x00\x00\x00\x00\x00\x00\x00\x08", 1)
	answered, withAnswer := imported, strings.Replace(annexed, "{}\x01", "{}\x03", 1)
	answered.NoDanger = true
	released, asReleased := imported, strings.Replace(firstPart, "\x01t", "\x14\xff\xfe\x01t\x01m\x07Pets: 2\x02{}\x01\x06\x07", 1)
	released.LapsesIfLater = nil
	for field, value := range reflect.ValueOf(answered).Fields() {
		if kept := field.Name != "FormerSite"; kept && value.IsZero() { // The origin has that.
			t.Fatalf("%s is not tested, and may not be saved", field.Name)
		}
	}
	photosOnly := e
	e.PhotosOnly, photosOnly.Replaced, photosOnly.Relayed = false, false, false
	standing, replaced, relayed := e, e, e
	standing.Replaced, standing.Relayed, replaced.Relayed, relayed.Replaced = false, false, false, false
	for content, want := range map[string]report.Report{
		firstPart + secondPart + "\x00\x00\x01": photosOnly,
		firstPart:                               {ID: e.ID, Reporter: e.Reporter, Time: e.Time, Text: e.Text, Tags: e.Tags, Location: e.Location},
		firstPart + secondPart:                  standing,
		firstPart + secondPart + "\x01":         replaced,
		firstPart + secondPart + "\x00\x01":     relayed,
		originPart + firstPart + secondPart + "\x01\x01\x00\x00\x01\x01" + boot + "\x01\x08\x64": withOrigins(e),
		firstPart + secondPart + "\x01\x01":                                                       e,
		originPart + annexed + secondPart + "\x01\x01\x01\x00\x01\x01" + boot + "\x01\x08\x64":    imported,
		originPart + withAnswer + secondPart + "\x01\x01\x01\x00\x01\x01" + boot + "\x01\x08\x64": answered,
		originPart + asReleased + secondPart + "\x01\x01\x01\x00\x01\x01" + boot + "\x01\x08\x64": released,
	} {
		if got, _, err := decodeContent([]byte(content)); err != nil || !reflect.DeepEqual(got, want) || string(encodeContent(&want, nil)) != content {
			t.Errorf("%q is read as %+v, %v, and written as %q", content, got, err, encodeContent(&want, nil))
		}
	}
}

func TestAMirrorHoldsEveryField(t *testing.T) {
	s := openStore(t, t.TempDir())
	s.SaveAll(t.Context(), []Submission{
		{Report: &report.Report{ID: "c", Reporter: "ana", Text: "flood", CorrectsID: everything.ID}}, {Report: new(withOrigins(everything))},
		{Report: &report.Report{ID: "form-a", Reporter: "ana", Text: "fire"}}, {Report: &report.Report{ID: "form-a.2", Reporter: "ana", Text: "fire", CorrectsID: "form-a"}},
	})
	mirror, err := OpenCopy(t.TempDir())
	must(t, err)
	defer mirror.Close()
	must(t, mirror.Adopt(t.Context(), exportAll(t, s, 0)))
	want := withOrigins(everything)
	want.PhotosOnly, want.Again, want.Corrects, want.FormerSite = false, false, 0, want.Origin.Site // The log decides those.
	if got, err := mirror.Get(2); err != nil || !reflect.DeepEqual(got.Report, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	if got, err := mirror.Get(4); err != nil || got.Report.PhotosOf() != 3 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestARetryMatchesAReportSavedBeforePhotosGavePositions(t *testing.T) {
	s, photos := openStore(t, t.TempDir()), [][]byte{[]byte("photo")}
	_, _, err := s.Save(t.Context(), &report.Report{ID: "a", Format: 3}, photos)
	must(t, err)
	if seq, repeated, err := s.Save(t.Context(), &report.Report{ID: "a", PhotoLocation: everything.PhotoLocation}, photos); seq != 1 || !repeated {
		t.Errorf("got %d, %t, %v", seq, repeated, err)
	}
}
