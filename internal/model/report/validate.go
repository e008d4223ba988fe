package report

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"crest/internal/model/geo"
)

// Limits on one report. Text is measured in bytes of UTF-8.
const (
	MaxJSONBytes  = 256 << 10
	MaxTextBytes  = 32 << 10
	MaxLineBytes  = 4 << 10 // for Place, Contact and a landmark's name
	MaxTags       = 100
	MaxTagBytes   = 256
	MaxIDBytes    = 512 // for ID, and for Reporter
	MaxPhotos     = 10
	MaxPhotoBytes = 20 << 20

	maxTimeBytes = 128
)

// ErrTooLarge is wrapped by the errors for a report that passes a limit.
var ErrTooLarge = errors.New("too large")

// Normalize removes what says nothing, so that absent, null and empty fields
// all mean the same: blank tags, a pin at 0,0, a landmark without a position and an
// impossible accuracy. A Time too long to be one is dropped, since a bad claim
// must not lose the report.
func (r *Report) Normalize() {
	if r.Tags = slices.DeleteFunc(r.Tags, blank); len(r.Tags) == 0 {
		r.Tags = nil
	}
	if len(r.Time) > maxTimeBytes {
		r.Time = ""
	}
	r.Location, r.PhotoLocation = r.Location.normal(), r.PhotoLocation.normal()
	if l := r.Landmark; l != nil && (l.Lat == 0 && l.Lon == 0 || !geo.OnEarth(l.Lat, l.Lon)) {
		r.Landmark = nil
	}
}

func (l *Location) normal() *Location {
	if l == nil || l.Lat == 0 && l.Lon == 0 || !finite(l.Lat) || !finite(l.Lon) {
		return nil
	}
	if l.AccuracyM < 0 || !finite(l.AccuracyM) {
		l.AccuracyM = 0
	}
	return l
}

func finite(x float64) bool { return !math.IsNaN(x) && !math.IsInf(x, 0) }

// Validate says why a cloudlet would refuse r with that many photos, if it would.
func (r *Report) Validate(photos int) error {
	longestTag, landmark := 0, ""
	if r.Landmark != nil {
		landmark = r.Landmark.Name
	}
	for _, tag := range r.Tags {
		longestTag = max(longestTag, len(tag))
	}
	for _, limit := range []struct {
		what, unit string
		size, max  int
	}{
		{"text", "bytes", len(r.Text), MaxTextBytes},
		{"import_remarks", "bytes", len(r.Remarks), MaxTextBytes},
		{"unknown_fields", "bytes", len(r.Unknown), MaxTextBytes},
		{"import_marks", "bytes", len(r.Marks), MaxLineBytes},
		{"id", "bytes", len(r.ID), MaxIDBytes},
		{"reporter", "bytes", len(r.Reporter), MaxIDBytes},
		{"corrects_id", "bytes", len(r.CorrectsID), MaxIDBytes},
		{"corrects_origin", "bytes", len(r.CorrectsOrigin.Producer), MaxIDBytes},
		{"the origin", "bytes", len(r.Origin.ID.Producer), MaxIDBytes},
		{"place", "bytes", len(r.Place), MaxLineBytes},
		{"contact", "bytes", len(r.Contact), MaxLineBytes},
		{"the landmark's name", "bytes", len(landmark), MaxLineBytes},
		{"a tag", "bytes", longestTag, MaxTagBytes},
		{"the report", "tags", len(r.Tags), MaxTags},
		{"the report", "photos", photos, MaxPhotos},
	} {
		if limit.size > limit.max {
			return fmt.Errorf("%s is %w with %d %s; send at most %d", limit.what, ErrTooLarge, limit.size, limit.unit, limit.max)
		}
	}
	switch {
	case r.IsCorrection() && r.Reporter == "":
		return errors.New("a correction needs the reporter of the report that it corrects")
	case r.Withdraws && !r.IsCorrection():
		return errors.New("withdraws needs the report to take back; give its seq as corrects, or its id as corrects_id")
	case photos == 0 && r.Empty():
		return errors.New("the report is empty; give it text, a tag or a photo")
	}
	return nil
}

// Empty reports whether r has nothing to say without a photo.
func (r *Report) Empty() bool {
	return !r.Danger && !r.Withdraws && blank(r.Text) && !slices.ContainsFunc(r.Tags, func(tag string) bool { return !blank(tag) })
}

func blank(s string) bool { return strings.TrimSpace(s) == "" }
