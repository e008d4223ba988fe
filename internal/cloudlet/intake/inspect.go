package intake

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
	"crest/internal/photo"
)

// finding is what a photo turned out to be.
type finding struct {
	// fault is why crest cannot show it, and at where it was taken. Either may be nil.
	fault error
	at    *report.Location
}

func (h *handler) examine(ctx context.Context, photos uploads) ([]finding, error) {
	findings := make([]finding, len(photos))
	for i, upload := range photos {
		if err := h.inspecting.Acquire(ctx, upload.Size()); err != nil {
			return nil, err
		}
		found, err := examineOne(upload)
		h.inspecting.Release(upload.Size())
		if err != nil {
			return nil, fmt.Errorf("the cloudlet cannot read a photo back (%w); try again, and tell its operator", err)
		}
		findings[i] = found
	}
	return findings, nil
}

// photoBuffers keeps each photo from being a few megabytes of garbage.
var photoBuffers = sync.Pool{New: func() any { return new([]byte) }}

// examineOne finds no fault with a photo that the disk could not hold: saving it says so.
func examineOne(upload *store.Upload) (f finding, err error) {
	if !upload.Spooled() {
		return f, nil
	}
	buffer, size := photoBuffers.Get().(*[]byte), int(upload.Size())
	defer photoBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	file := *buffer
	if err := upload.ReadBack(file); err != nil {
		return f, err
	}
	if lat, lon, accuracyM, ok := photo.Position(file); ok {
		f.at = &report.Location{Lat: lat, Lon: lon, AccuracyM: accuracyM}
	}
	f.fault = photo.CheckWhole(file)
	return f, nil
}

// inspect gives a program's report its photos' position, and returns a warning for
// each photo that crest cannot show. It refuses a report that has nothing else to say.
func (h *handler) inspect(ctx context.Context, p *posting) (warnings []string, err error) {
	findings, err := h.examine(ctx, p.photos)
	// A form's later version comes only from an export, whose cloudlet has decided whether its photos place it.
	decided := strings.HasPrefix(p.report.ID, report.FormPrefix) && p.report.IsCorrection()
	for i, f := range findings {
		if !decided {
			p.report.PhotoLocation = cmp.Or(p.report.PhotoLocation, f.at)
		}
		if f.fault != nil {
			warnings = append(warnings, fmt.Sprintf("the report is saved, but photo %d cannot be shown: %v", i+1, f.fault))
		}
	}
	if err == nil && p.report.Empty() && len(warnings) == len(p.photos) {
		err = refusal{http.StatusUnsupportedMediaType, fmt.Sprintf(
			"the report has no text, no tag and no photo that can be shown: %v", findings[0].fault)}
	}
	return warnings, err
}
