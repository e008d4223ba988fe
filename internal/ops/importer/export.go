package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"crest/internal/cloudlet/ranked"
	"crest/internal/cloudlet/store"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
	"crest/internal/workload"
)

// Export says how a cloudlet's log is written out.
type Export struct {
	Producer string
	// Received is a time by which all had arrived. It stands in for the stamps
	// that a cloudlet lacks until it has heard a hub.
	Received time.Time
	// PhotoDir, unless it is empty, gets the photos as they were sent.
	PhotoDir string
	// Rules, unless nil, give the window, and the cloudlet's site if its log lacks that.
	Rules *rules.Rules
	// Ranked holds the reports that are known to have counted.
	Ranked ranked.Runs
}

// exported is a line of a workload that also names its photos' files.
type exported struct {
	workload.Line
	Photos []string `json:"photos,omitempty"`
	// RecordHash names a report that has no id.
	RecordHash string `json:"record_hash,omitempty"`
	// HereAt and Lapsed are what another cloudlet could not tell. See reportfile.Row.
	HereAt string `json:"here_at,omitempty"`
	Lapsed bool   `json:"lapsed,omitempty"`
}

// Write writes the log and then the held reports as JSON Lines, and returns how many photos it left out.
func (e Export) Write(ctx context.Context, log *store.Store, out io.Writer) (photosLeft int, err error) {
	if e.PhotoDir != "" {
		if err := os.MkdirAll(e.PhotoDir, 0o700); err != nil {
			return 0, err
		}
	}
	hereAt, lapsed := e.siteOfEvent(log), e.lapsing(log)
	lines := json.NewEncoder(out)
	lines.SetEscapeHTML(false)
	write := func(saved store.Saved, photo func(n int) ([]byte, error)) (err error) {
		line := exported{Line: workload.Line{
			Report: saved.Report, Producer: e.Producer, Received: saved.Received.UTC(), PhotoCount: saved.Photos, Seq: saved.Seq,
		}}
		line.HereAt, line.Lapsed = hereAt(&saved.Report), lapsed(saved)
		if saved.Report.ID == "" {
			line.RecordHash = strings.TrimPrefix(saved.Identity(), "~")
		}
		if saved.Received.IsZero() {
			line.Received = e.Received
		}
		if e.PhotoDir == "" {
			photosLeft += saved.Photos
		} else if line.Photos, err = e.copyPhotos(saved, photo); err != nil {
			return err
		}
		if err := lines.Encode(line); err != nil {
			return err
		}
		return ctx.Err()
	}
	err = log.Scan(0, log.Head(), func(saved store.Saved) error {
		return write(saved, func(n int) ([]byte, error) { return log.Photo(saved.Seq, n) })
	})
	if err == nil {
		err = log.EachHeld(func(held store.Saved, photos []store.Digest) error {
			return write(held, func(n int) ([]byte, error) { return log.PhotoFile(photos[n]) })
		})
	}
	return photosLeft, err
}

// siteOfEvent returns a function that gives the cloudlet's position for a report that puts its event there.
func (e Export) siteOfEvent(log *store.Store) func(*report.Report) string {
	if e.Rules == nil {
		return func(*report.Report) string { return "" }
	}
	present, reader := cmp.Or(log.Site(), (*report.Site)(e.Rules.Site(e.Producer))), feature.NewExtractor(e.Rules)
	return func(r *report.Report) string {
		site := (*geo.Point)(cmp.Or(r.FormerSite, present))
		if f := reader.Extract(r, site); site == nil || !f.Meant || f.Place != *site {
			return ""
		}
		return report.Site(*site).String()
	}
}

// lapsing returns a function that tells whether a ranking has counted a report, and it has surely left the window.
func (e Export) lapsing(log *store.Store) func(store.Saved) bool {
	if e.Rules == nil || e.Rules.Settings.Window == rules.WindowAll {
		return func(store.Saved) bool { return false }
	}
	now, known := log.Now()
	if !known {
		newest, _ := log.Get(log.Head()) // Without a stamp, nothing has lapsed.
		now = newest.Received
	}
	settings := e.Rules.Settings
	start := now.Add(-time.Duration(settings.Window+1) * settings.Epoch())
	return func(saved store.Saved) bool {
		return e.Ranked.Has(saved.Seq) && !saved.Received.IsZero() && saved.Received.Before(start)
	}
}

// copyPhotos returns the copies' names as seen from a file beside PhotoDir.
func (e Export) copyPhotos(saved store.Saved, photo func(n int) ([]byte, error)) ([]string, error) {
	var names []string
	for n := range saved.Photos {
		data, err := photo(n)
		if err != nil {
			slog.Warn("a photo is left out", "error", err) // The other reports may need rescuing from this disk.
			continue
		}
		name := fmt.Sprintf("%s-%d-%d.%s", url.PathEscape(e.Producer), saved.Seq, n+1, extension(data))
		if saved.Seq == 0 {
			name = fmt.Sprintf("%s-held-%x.%s", url.PathEscape(e.Producer), sha256.Sum256(data), extension(data))
		}
		if err := os.WriteFile(filepath.Join(e.PhotoDir, name), data, 0o600); err != nil {
			return nil, err
		}
		names = append(names, filepath.Base(e.PhotoDir)+"/"+name)
	}
	return names, nil
}

func extension(data []byte) string {
	if format, ok := strings.CutPrefix(http.DetectContentType(data), "image/"); ok {
		return format
	}
	return "bin"
}
