package intake

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"mime/multipart"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"crest/internal/cloudlet/page"
	"crest/internal/model/geo"
	"crest/internal/model/plight"
	"crest/internal/model/report"
	"crest/internal/photo"
)

// filled is a form as its sender filled it in.
type filled struct {
	page.Fields
	// photos are those that can be shown, and places where each was taken, or nil.
	photos uploads
	places []*report.Location
	// notes say what became of the others.
	notes []page.Message
	// namedPhoto means that the form came with only the name of a photo, and
	// interrupted that it broke off.
	namedPhoto, interrupted bool
	// photosAfter is the newest version that a page which takes only photos knew of.
	photosAfter int
	// code is that of a receipt, as it was typed.
	code string
	// takesBack are the IDs of the page.BrokenOff that were ticked.
	takesBack []string
	// isReal is the tick of a drill's form.
	isReal bool
}

// readForm fills f with as much as arrives, so that a failure can give the text
// back. Trouble after the text, as among the photos, is no failure.
func (h *handler) readForm(ctx context.Context, r *http.Request, in *body, f *filled) error {
	defer func() { f.ID, f.Reporter = cmp.Or(madeUp(f.ID), newName()), cmp.Or(madeUp(f.Reporter), newName()) }()
	defer f.sayIfReal()
	// What is past a limit is read and thrown away: a browser shows no answer until it has sent everything.
	in.limit(math.MaxInt64, "")
	boundary, isMultipart := boundaryOf(r)
	if !isMultipart {
		data, err := in.readAll(io.LimitReader(in, report.MaxJSONBytes))
		values, _ := url.ParseQuery(string(data)) // It keeps the fields that it can read.
		for name := range values {
			f.set(name, values.Get(name))
		}
		if err == nil && len(data) == report.MaxJSONBytes {
			err = invalid(report.ErrTooLarge)
		}
		return err
	}
	// enough means that what has arrived is worth saving: a whole text, or a whole
	// correction, since part of one would take the place of more.
	enough := false
	err := readParts(in, boundary, func(part *multipart.Part) error {
		if part.FormName() == "photo" {
			enough = true
			return f.readPhoto(in, part, h)
		}
		value, err := in.readAll(io.LimitReader(part, report.MaxJSONBytes))
		// Half a field is given back to its sender, but never saved.
		if err == nil || !enough {
			f.set(part.FormName(), string(value))
		}
		enough = enough || err == nil && part.FormName() == "text" && f.Text != "" && f.Version == 0
		return err
	})
	if err != nil && !enough {
		return err
	}
	if f.interrupted = err != nil; f.interrupted {
		f.note(page.PhotoInterrupted)
	}
	if errors.Is(err, errBusy) {
		_, _ = io.Copy(io.Discard, in)
	}
	return f.sortPhotos(ctx, h)
}

// readPhoto passes over a photo that is too large, which must not cost the text.
func (f *filled) readPhoto(in *body, part io.Reader, h *handler) error {
	err := f.photos.read(in, part, h.Store)
	if errors.Is(err, report.ErrTooLarge) {
		f.note(page.PhotoTooLarge)
		_, err = io.Copy(io.Discard, part)
	}
	return err
}

// sortPhotos keeps those that can be shown.
func (f *filled) sortPhotos(ctx context.Context, h *handler) error {
	findings, err := h.examine(ctx, f.photos)
	if err != nil {
		return err
	}
	var good uploads
	for i, found := range findings {
		switch {
		case found.fault == nil:
			good, f.places = append(good, f.photos[i]), append(f.places, found.at)
			continue
		case errors.Is(found.fault, photo.ErrTooLarge):
			f.note(page.PhotoTooManyPixels)
		case errors.Is(found.fault, photo.ErrCutShort):
			f.note(page.PhotoCutShort)
		default:
			f.note(page.PhotoUnreadable)
		}
		f.photos[i].Discard()
	}
	f.photos = good
	return nil
}

func (f *filled) note(m page.Message) {
	if !slices.Contains(f.notes, m) {
		f.notes = append(f.notes, m)
	}
}

func (f *filled) set(name, value string) {
	value = strings.TrimSpace(strings.ToValidUTF8(strings.ReplaceAll(value, "\r\n", "\n"), "\uFFFD"))
	count, _ := strconv.ParseUint(value, 10, 8) // Anything else is 0, or 255.
	switch name {
	case "id":
		f.ID = value
	case "code":
		f.code = value
	case "reporter":
		f.Reporter = value
	case "cookieless":
		f.Cookieless = madeUp(value)
	case "tag":
		f.Tag = madeUp(value)
	case "version":
		f.Version = int(count)
	case "photos":
		f.Photos = int(count)
	case "turn":
		turn, _ := strconv.ParseUint(value, 10, 31)
		f.Turn = uint32(turn)
	case "handed":
		f.Handed, _ = strconv.Atoi(value) // Anything else is 0.
	case "changed":
		f.Changed = value != ""
	case "text":
		f.Text = value
	case "where":
		f.Where = value
	case "contact":
		f.Contact = value
	case "landmark":
		f.Landmark = value
	case "kind":
		f.Kind = value
	case "people":
		f.People = report.Amount(value, plight.MostPeople)
	case "water":
		f.Water = report.Amount(value, plight.MostWaterCm)
	case "here":
		f.Here = value != ""
	case "danger":
		f.Danger = value != ""
	case "nodanger":
		f.NoDanger = value != ""
	case "real":
		f.isReal = value != ""
	case "other":
		f.Other = value != ""
	case "drop":
		f.Drop = value != ""
	case "photo", "hadphoto":
		f.namedPhoto = f.namedPhoto || value != ""
	default:
		if id, ticked := strings.CutPrefix(name, page.TakeBack); ticked && len(f.takesBack) < maxVersions {
			f.takesBack = append(f.takesBack, madeUp(id))
		}
	}
}

// sayIfReal puts that tick into words, which go wherever the report does.
func (f *filled) sayIfReal() {
	if f.Danger = f.Danger || f.isReal; f.isReal && !f.SaysNoDrill() {
		f.Text = strings.TrimSpace(f.Text + "\n" + report.NoDrill)
	}
}

// words returns what the sender says, without who says it.
func (f *filled) words() report.Report {
	r := report.Report{Text: f.Text, Tags: []string{f.Kind}, Place: f.Where, Here: f.Here, Danger: f.Danger, NoDanger: f.NoDanger, Contact: f.Contact, People: f.People, WaterCm: f.Water}
	if place, ok := page.ParseLandmark(f.Landmark); ok {
		lat, lon := place.At.Degrees()
		r.Landmark = &report.Landmark{Name: place.Name, Lat: lat, Lon: lon}
	}
	r.Normalize()
	return r
}

// setWords is the opposite of words.
func (f *filled) setWords(r *report.Report) {
	f.Text, f.Where, f.Here, f.Danger, f.Contact, f.People, f.Water = r.Text, r.Place, r.Here, r.Danger, r.Contact, r.People, r.WaterCm
	if f.NoDanger = r.NoDanger; len(r.Tags) > 0 {
		f.Kind = r.Tags[0]
	}
	if m := r.Landmark; m != nil {
		f.Landmark = page.LandmarkValue(geo.FromDegrees(m.Lat, m.Lon), m.Name)
	}
}

// branch makes the form a report of its own, apart from any that it has saved. Its
// id comes from what it says, so a resend is still a retry.
func (f *filled) branch() {
	says := []any{[]string{f.ID, f.Text, f.Where, f.Landmark, f.Contact, f.Kind, fmt.Sprint(f.People, f.Water)}, f.Here, f.Danger}
	if f.Text == "" && len(f.photos) > 0 {
		says = append(says, f.photos[0].Digest())
	}
	if f.Photos > 0 && !f.Drop && len(f.photos) == 0 {
		f.note(page.PhotosStayBehind)
	}
	f.ID, f.Version, f.Photos = nameFrom(says...), 0, 0
}

// branchForOther also gives it a reporter of its own.
func (f *filled) branchForOther() {
	f.branch()
	f.Reporter, f.Cookieless, f.Other = f.otherReporter(), "", true
}
