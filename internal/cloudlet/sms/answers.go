package sms

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"crest/internal/base/durable"
	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
)

const (
	// sentFile lists the answers that a gateway has taken. If it is lost they are sent again, which is safer than not at all.
	sentFile     = "sms-sent"
	firstRetry   = time.Second
	slowestRetry = time.Minute
	sendPatience = 15 * time.Second
)

// Run texts each answer to a sender of SMS, until ctx ends. One that fails is tried again for as long as the cloudlet keeps it, and keeps no other back.
func (d *Desk) Run(ctx context.Context) {
	kept, _ := os.ReadFile(filepath.Join(d.log.Dir(), sentFile))
	d.sent = strings.Fields(string(kept))
	done := map[uint64]bool{}
	for wait := firstRetry; ctx.Err() == nil; {
		answers, _, changed := d.answers(0)
		var retry <-chan time.Time
		for _, answer := range answers {
			if done[answer.Key] {
				continue
			}
			err := d.text(ctx, answer)
			if done[answer.Key] = err == nil; err != nil {
				slog.Warn("an answer could not be texted yet", "error", err)
				retry = time.After(wait)
			}
		}
		if wait = min(2*wait, slowestRetry); retry == nil {
			wait = firstRetry
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// text sends an answer to each phone that it is for, and that has not had it.
func (d *Desk) text(ctx context.Context, answer call.Reply) error {
	for _, origin := range answer.To {
		saved, err := d.log.FindOrigin(origin)
		if errors.Is(err, store.ErrNotFound) {
			continue
		} else if err != nil {
			return err
		}
		told := saved.Report
		delivery := fmt.Sprintf("%x:%s", answer.Key, d.reporterOf(told.Contact))
		if cameBySMS := Brought(&told) && phoneNumber.MatchString(told.Contact); !cameBySMS || slices.Contains(d.sent, delivery) {
			continue
		}
		if err := d.send(ctx, told.Contact, answer.Text); err != nil {
			return err
		}
		d.sent = append(d.sent, delivery)
		if err := durable.WriteFile(filepath.Join(d.log.Dir(), sentFile), []byte(strings.Join(d.sent, "\n"))); err != nil {
			slog.Warn("an answer may be texted again after a restart", "error", err)
		}
	}
	return nil
}

func (d *Desk) send(ctx context.Context, to, text string) error {
	ctx, cancel := context.WithTimeout(ctx, sendPatience)
	defer cancel()
	request, err := d.request(ctx, to, text)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return failed.Err // the address may hold the secret
	} else if err != nil {
		return err
	}
	if response.Body.Close(); response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("the gateway says %s", response.Status)
	}
	return nil
}
