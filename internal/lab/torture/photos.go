package torture

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"path"

	"crest/internal/lab/history"
	"crest/internal/lab/picture"
)

// reportID holds a number, which the report's photo spells.
const reportID = "r%d"

// reportIn returns the id that a preview spells, or "" if it is not the image that its URL names.
func reportIn(url string, preview []byte) string {
	number, _, err := picture.Read(preview)
	if err != nil || path.Base(url) != fmt.Sprintf("%.16x", sha256.Sum256(preview)) {
		return ""
	}
	return fmt.Sprintf(reportID, number)
}

// readPhotos records whose photos a ranking shows. One may have been hidden meanwhile.
func (r *reader) readPhotos(ctx context.Context, which string, final bool) error {
	var ranking struct {
		history.Edition
		Events []struct {
			ID     string `json:"id"`
			Photos []struct {
				URL string `json:"url"`
			} `json:"photos"`
		} `json:"events"`
	}
	if err := r.get(ctx, "/v1/rankings/"+which, &ranking); err != nil {
		return err
	}
	for _, event := range ranking.Events {
		for _, photo := range event.Photos {
			if _, known := r.pictured[photo.URL]; !known {
				preview, err := r.fetch(ctx, photo.URL)
				if errors.Is(err, errNotFound) {
					continue
				} else if err != nil {
					return err
				}
				r.pictured[photo.URL] = reportIn(photo.URL, preview)
			}
			hear(r, &r.record.Showings, history.Showing{Edition: ranking.Edition, Event: event.ID, URL: photo.URL, Report: r.pictured[photo.URL], Final: final})
		}
	}
	return nil
}

// readTexts records the sample texts of the events in the hub's latest ranking.
func (r *reader) readTexts(ctx context.Context) {
	var latest history.Ranking
	_ = r.get(ctx, "/v1/rankings/latest", &latest) // it is asked again
	if n := len(latest.Events); n > 0 {
		defer r.readReports(ctx, latest.Events[int(latest.Epoch)%n].ID)
	}
	for _, event := range latest.Events {
		var page struct {
			history.Edition
			MergedInto string   `json:"merged_into"`
			Texts      []string `json:"texts"`
		}
		if r.get(ctx, "/v1/events/"+event.ID, &page) != nil || page.MergedInto != "" {
			continue
		}
		for _, text := range page.Texts {
			hear(r, &r.record.Quotes, history.Quote{Edition: page.Edition, Event: event.ID, Text: text})
		}
	}
}

// readOriginals records what each hub has of the full-size photos that were asked for.
func (r *run) readOriginals(ctx context.Context) {
	for _, reader := range r.readers {
		for _, url := range r.wanted {
			status, body, _ := r.exchange(ctx, http.MethodGet, reader.hub.URL+url+"/full", bearer(r.cluster.Token), nil)
			original := history.Original{URL: url, Status: status}
			if number, fullSize, err := picture.Read(body); err == nil && fullSize {
				original.Report = fmt.Sprintf(reportID, number)
			}
			hear(reader, &r.record.Originals, original)
		}
	}
}
