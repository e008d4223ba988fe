// Package lifeline is the base protocol: the little that a hub and a cloudlet can say to each other
// whatever their releases, so that one which was away can be heard, set right and upgraded.
//
// It is frozen. Besides the messages here, which are JSON and may only gain fields, it covers the link itself,
// the link's exchange of memos, health.Report, and the framing of package dispatch.
// All else belongs to a build.Dialect, and is spoken only if both ends have the same.
package lifeline

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"crest/internal/base/recent"
	"crest/internal/model/config"
	"crest/internal/model/dispatch"
	"crest/internal/model/geo"
)

// Settings is the question of dispatch.Amend. The answer means that they, or later ones, are on the cloudlet's disk. It gives those, or is empty.
// Its health.Report has their Serial once they are in force.
type Settings struct {
	// Serial rises with each change.
	Serial int64         `json:"serial"`
	Uplink config.Uplink `json:"link"`
	// Site is nil if the cloudlet is to stay where it is.
	Site *geo.Point `json:"site,omitempty"`
}

// Check refuses what a cloudlet could not start with.
func (s Settings) Check() error {
	switch u := s.Uplink; {
	case !(u.Kbps > 0) || u.BudgetBytes < config.MinBytes || u.DailyBytes != 0 && u.DailyBytes < config.MinDailyBytes:
		return fmt.Errorf("no link can run with %+v", u)
	case s.Site != nil && !geo.OnEarth(s.Site.Degrees()):
		return errors.New("the site is not on earth")
	}
	return nil
}

// Examination answers dispatch.Examine.
type Examination struct {
	// Findings are the lines of the cloudlet's own status.
	Findings []Finding      `json:"findings"`
	Errors   []recent.Entry `json:"errors"`
}

// Finding is one fact about a cloudlet, with the remedy if it is bad.
type Finding struct {
	Name string `json:"name"`
	// Level is ok, warning or fault.
	Level string `json:"level"`
	Text  string `json:"text"`
}

// Handle makes a dispatch.Handler of a function.
func Handle[Question, Answer any](answer func(context.Context, Question) (Answer, error)) dispatch.Handler {
	return func(ctx context.Context, data []byte) ([]byte, error) {
		var q Question
		if err := json.Unmarshal(data, &q); err != nil {
			return nil, err
		}
		a, err := answer(ctx, q)
		if err != nil {
			return nil, err
		}
		return json.Marshal(a)
	}
}

// Ask puts a question to a Handler that Handle made.
func Ask[Answer any](ctx context.Context, asker *dispatch.Asker, topic dispatch.Topic, question any) (answer Answer, _ error) {
	data, err := json.Marshal(question)
	if err == nil {
		data, err = asker.Ask(ctx, topic, data)
	}
	if err == nil {
		err = json.Unmarshal(data, &answer)
	}
	return answer, err
}

// BetweenCuts reports whether a node that restarts now will miss no ranking: the last is out, and the next is not being prepared.
func BetweenCuts(now time.Time, epoch time.Duration) bool {
	sinceCut := time.Duration(now.UnixNano()) % epoch
	return sinceCut >= min(epoch/4, 10*time.Second) && sinceCut <= max(epoch/2, epoch-time.Minute)
}
