package sms

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"crest/internal/base/durable"
	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

const (
	// sentFile has a line for each answer that is done with. If it is lost, the hubs know which were texted.
	sentFile     = "sms-sent"
	firstRetry   = time.Second
	slowestRetry = time.Minute
	sendPatience = 15 * time.Second
	// An answer that a working gateway has refused for giveUpAfter is left to any other cloudlet that holds it.
	giveUpAfter = 24 * time.Hour
	// overtakenNote begins an answer that comes after a newer one has been texted, or has failed for lateAfter.
	lateAfter     = time.Hour
	overtakenNote = "Earlier message / Mensaje anterior: "
)

// errRefused means that the gateway works, and will not take this text.
var errRefused = errors.New("the gateway refuses it")

// texter is what Run keeps.
type texter struct {
	*Desk
	// done has the keys in sentFile, and failing when each other answer first failed.
	done    map[uint64]bool
	failing map[uint64]time.Time
	// phones has the number of each answer whose report was found, or "" for one that is for no phone.
	phones map[uint64]string
}

func (d *Desk) newTexter() *texter {
	t := &texter{d, map[uint64]bool{}, map[uint64]time.Time{}, map[uint64]string{}}
	kept, _ := os.ReadFile(filepath.Join(d.log.Dir(), sentFile))
	for line := range strings.FieldsSeq(string(kept)) {
		name, _, _ := strings.Cut(line, ":")
		key, _ := strconv.ParseUint(name, 16, 64) // No answer has the key 0.
		t.done[key] = true
	}
	return t
}

// Untexted returns the reports whose senders wait for an answer by text.
func (d *Desk) Untexted() (origins []report.OriginID) {
	t := d.newTexter()
	answers, _, _ := d.answers(0)
	answers = slices.DeleteFunc(answers, t.isDone)
	t.findPhones(answers)
	for _, answer := range answers {
		if t.phones[answer.Key] != "" {
			origins = append(origins, answer.To...)
		}
	}
	return origins
}

// Run texts each answer to a sender of SMS, and fetches the messages of a bearerbox, or those that Twilio has given up, until ctx ends.
func (d *Desk) Run(ctx context.Context) {
	var fetching sync.WaitGroup
	defer fetching.Wait()
	fetching.Go(d.senders.catchUp)
	if gateway, keepsALog := d.gateway.(twilio); keepsALog {
		fetching.Go(func() { d.fetchMissed(ctx, gateway) })
	}
	if d.box != nil {
		fetching.Go(func() { d.serveBox(ctx) })
	}
	t := d.newTexter()
	for wait := firstRetry; ctx.Err() == nil; {
		answers, _, changed := d.answers(0)
		var retry <-chan time.Time
		if t.textAll(ctx, answers, time.Now()) {
			wait = firstRetry
		} else {
			retry, wait = time.After(wait), min(2*wait, slowestRetry)
		}
		select {
		case <-changed:
			wait = firstRetry
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// textAll reports whether no answer is left. Each phone gets its answers in order: one that fails holds back
// the newer ones, unless the gateway refuses that very text. It is then given up once a newer one has gone.
func (t *texter) textAll(ctx context.Context, answers []call.Reply, now time.Time) (finished bool) {
	slices.SortStableFunc(answers, func(a, b call.Reply) int { return a.At.Compare(b.At) })
	newestDone, held, refused := map[string]time.Time{}, map[string]bool{}, map[string][]uint64{}
	t.findPhones(answers)
	for _, answer := range answers {
		if t.isDone(answer) {
			newestDone[t.phones[answer.Key]] = answer.At
		}
	}
	for _, answer := range answers {
		phone := t.phones[answer.Key]
		if phone == "" || held[phone] || t.isDone(answer) {
			continue
		}
		failedFor := now.Sub(cmp.Or(t.failing[answer.Key], now))
		if answer.At.Before(newestDone[phone]) || failedFor >= lateAfter {
			answer.Text = overtakenNote + answer.Text
		}
		if t.takesForAnActor(phone) && !t.isFromBeforeTheDrill(answer) {
			answer.Text = drillNote + answer.Text
		}
		if err := t.sendAnswer(ctx, phone, answer.Text); errors.Is(err, errRefused) && failedFor >= giveUpAfter {
			t.done[answer.Key] = true
			slog.Error("the gateway has refused an answer for a day, so it is not texted from here", "answer", answer.Key, "error", t.keep(answer.Key))
			continue
		} else if err != nil {
			slog.Warn("an answer could not be texted yet", "error", err)
			t.failing[answer.Key] = cmp.Or(t.failing[answer.Key], now)
			held[phone], refused[phone] = !errors.Is(err, errRefused), append(refused[phone], answer.Key)
			continue
		}
		if err := t.finish(answer.Key); err != nil {
			slog.Warn("an answer may be texted again after a restart", "error", err)
		}
		t.giveUp(refused[phone]...)
		delete(refused, phone)
	}
	return !slices.ContainsFunc(answers, func(answer call.Reply) bool {
		phone, found := t.phones[answer.Key]
		return !t.isDone(answer) && (phone != "" || !found)
	})
}

func (t *texter) isDone(answer call.Reply) bool { return t.done[answer.Key] || t.WasTexted(answer.Key) }

// findPhones finds nothing for reports that are on their way back from a mirror.
func (t *texter) findPhones(answers []call.Reply) {
	sought := map[report.OriginID][]call.Reply{}
	for _, answer := range answers {
		for _, origin := range answer.To {
			if _, found := t.phones[answer.Key]; !found {
				sought[origin] = append(sought[origin], answer)
			}
		}
	}
	note := func(saved store.Saved) {
		var phone string
		if Brought(&saved.Report) && phoneNumber.MatchString(saved.Report.Contact) {
			phone = saved.Report.Contact
		}
		for _, answer := range sought[saved.Report.Origin.ID] {
			t.phones[answer.Key] = cmp.Or(t.phones[answer.Key], phone)
		}
	}
	for origin := range sought {
		if saved, err := t.log.FindOrigin(origin); err == nil {
			note(saved)
		}
	}
	if mode, _ := t.log.Mode(); mode == store.Holding && len(sought) > 0 { // The log has no index then. What cannot be read is sought again.
		_ = t.log.EachHeld(func(saved store.Saved, _ []store.Digest) error { note(saved); return nil })
		_ = t.log.Scan(0, t.log.Head(), func(saved store.Saved) error { note(saved); return nil })
	}
}

func (t *texter) giveUp(answers ...uint64) {
	for _, answer := range answers {
		slog.Error("an answer was never texted, and is stale now", "answer", answer, "error", t.finish(answer))
	}
}

func (t *texter) finish(answer uint64) error {
	t.done[answer] = true
	return errors.Join(t.NoteTexted(answer), t.keep(answer))
}

func (t *texter) keep(answer uint64) error {
	file, err := os.OpenFile(filepath.Join(t.log.Dir(), sentFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "\n%x", answer)
	return errors.Join(err, file.Sync(), file.Close(), durable.Sync(t.log.Dir()))
}

// sendAnswer notes that the phone's next text may be about a commander's words.
func (d *Desk) sendAnswer(ctx context.Context, to, text string) error {
	d.pacer.change(to, func(all *sentTo) { all.triedAt = time.Now() })
	err := d.send(ctx, to, text)
	if err == nil {
		d.pacer.change(to, func(all *sentTo) { all.answeredAt = time.Now() })
	}
	return err
}

func (d *Desk) send(ctx context.Context, to, text string) error {
	ctx, cancel := context.WithTimeout(ctx, sendPatience)
	defer cancel()
	if d.box != nil {
		return d.box.send(ctx, to, text)
	}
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
	switch response.Body.Close(); {
	case response.StatusCode == http.StatusBadRequest:
		return errRefused
	case response.StatusCode >= http.StatusMultipleChoices:
		return fmt.Errorf("the gateway says %s", response.Status)
	}
	return nil
}
