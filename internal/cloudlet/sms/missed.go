package sms

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"crest/internal/base/durable"
	"crest/internal/base/sleep"
	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

// Twilio gives a message up after five tries, but keeps it in its log. The cloudlet takes what it has missed from there.

const (
	// checkedFile says up to when the cloudlet has all of that log.
	checkedFile = "sms-checked"
	checkGap    = time.Minute
	// listedWithin is how long a message may take to show in the log.
	listedWithin = 10 * time.Minute
)

// checked begins anew with a new disk or secret, after which nothing tells whether an earlier message was saved.
type checked struct {
	Name  string    `json:"name"`
	Until time.Time `json:"until"`
}

func (d *Desk) fetchMissed(ctx context.Context, t twilio) {
	for awake := true; awake; awake = sleep.For(ctx, checkGap) {
		if err := d.checkLog(ctx, t, time.Now()); err != nil && ctx.Err() == nil {
			slog.Warn("cannot look in Twilio's log for messages that were missed", "error", err)
		}
	}
}

func (d *Desk) checkLog(ctx context.Context, t twilio, now time.Time) error {
	var last checked
	path, next := filepath.Join(d.log.Dir(), checkedFile), checked{d.reporterOf(t.Number), now.Truncate(time.Second)}
	if kept, _ := os.ReadFile(path); json.Unmarshal(kept, &last) == nil && last.Name == next.Name {
		if mode, _ := d.log.Mode(); mode != store.Numbering {
			return nil // The log cannot yet say what it has.
		}
		listed, err := t.since(ctx, last.Until)
		if err != nil {
			return err
		}
		d.keepOrder(listed)
		var unsaved error // One that cannot be saved is tried again next time, and holds up no other.
		for _, m := range slices.Backward(listed) {
			if isGivenUp := now.Sub(m.sent) >= retriesEndIn; isGivenUp {
				unsaved = cmp.Or(d.saveMissed(ctx, m), unsaved)
			}
		}
		if unsaved != nil {
			return unsaved
		}
		if next.Until = now.Add(-listedWithin); !next.Until.After(last.Until) {
			return nil
		}
	}
	text, _ := json.Marshal(next) // That type always encodes.
	return durable.WriteFile(path, text)
}

// keepOrder dates each message before its sender's later ones that are saved, whose times are by this machine's clock.
func (d *Desk) keepOrder(newestFirst []message) {
	next := map[string]time.Time{}
	for i, m := range newestFirst {
		if later, hasOne := next[m.from]; hasOne && !m.sent.Before(later) {
			newestFirst[i].sent = later.Add(-time.Second)
		}
		saved, _ := d.log.Find(d.reporterOf(m.from), m.id) // One that is not saved has no time.
		if at, isSaved := report.ParseTime(saved.Report.Time); isSaved {
			next[m.from] = at
		}
	}
}

func (d *Desk) saveMissed(ctx context.Context, m message) error {
	told := d.reportOf(m)
	if m.id == "" || m.isEmpty() || told.Validate(0) != nil {
		return nil //nolint:nilerr // The webhook would not have saved it either.
	}
	if _, err := d.log.Find(told.Reporter, told.ID); !errors.Is(err, store.ErrNotFound) {
		return err
	}
	if had, err := d.log.MayHaveHad(told, m.sent); had || err != nil {
		return err
	}
	saved, err := d.saveOnce(ctx, m, *told, m.sent)
	if err != nil {
		return err
	}
	if sort, about := d.replyTo(&saved); sort.asks() { // A receipt would come too late to be of use.
		if reply := d.paced(m, sort, about); reply != "" {
			if err := d.send(ctx, m.from, reply); err != nil {
				slog.Warn("the sender of a missed message could not be asked whether a life is in danger", "error", err)
			}
		}
	}
	return nil
}

// since returns the messages to the cloudlet's number from a time on, the newest first.
func (t twilio) since(ctx context.Context, from time.Time) (listed []message, _ error) {
	query := url.Values{"To": {t.Number}, "DateSent>": {from.UTC().Format(time.DateOnly)}}.Encode()
	for query != "" {
		page, err := t.page(ctx, query)
		if err != nil {
			return nil, err
		}
		for _, m := range page.Messages {
			sent, err := time.Parse(time.RFC1123Z, m.Sent)
			if err != nil || m.Direction != "inbound" {
				continue
			} else if sent.Before(from) {
				return listed, nil
			}
			listed = append(listed, message{m.Sid, m.From, m.Body, sent})
		}
		next, err := url.Parse(page.Next)
		if err != nil {
			return nil, err
		}
		query = next.RawQuery // The secret goes only to the address in the settings.
	}
	return listed, nil
}

type logPage struct {
	Messages []struct {
		Sid       string `json:"sid"`
		From      string `json:"from"`
		Body      string `json:"body"`
		Direction string `json:"direction"`
		Sent      string `json:"date_sent"`
	} `json:"messages"`
	Next string `json:"next_page_uri"`
}

func (t twilio) page(ctx context.Context, query string) (page logPage, _ error) {
	ctx, cancel := context.WithTimeout(ctx, sendPatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, t.SendURL+"?"+query, nil)
	if err != nil {
		return page, err
	}
	request.SetBasicAuth(t.Account, t.Secret)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return page, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return page, fmt.Errorf("the gateway says %s", response.Status)
	}
	err = json.NewDecoder(response.Body).Decode(&page)
	return page, err
}
