package torture

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
)

const author = "torture"

// command plays a commander, who makes a ruling or two, and later takes them back.
func (r *run) command(ctx context.Context) {
	dice := r.dice(forRulings)
	pause := func() bool { return r.pause(ctx, dice) }
	for pause() {
		first, ok := r.order(ctx, func() history.Ruling { return r.choose(dice) })
		if !ok {
			continue
		}
		made := []history.Ruling{first}
		if first.Action == history.Merge && pause() {
			if outer, ok := r.order(ctx, func() history.Ruling { return r.nest(first) }); ok {
				made = append(made, outer)
			}
		}
		for _, i := range dice.Perm(len(made)) {
			if pause() {
				r.order(ctx, func() history.Ruling { return undo(made[i]) })
			}
		}
	}
}

// pause waits for one to three epochs.
func (r *run) pause(ctx context.Context, dice *rand.Rand) bool {
	return sleep.For(ctx, time.Duration((1+2*dice.Float64())*float64(r.stretched(r.epoch()))))
}

// order chooses a ruling under the lock, so that it names no event that a restore has taken back.
func (r *run) order(ctx context.Context, choose func() history.Ruling) (history.Ruling, bool) {
	r.decisions.RLock()
	defer r.decisions.RUnlock()
	return r.rule(ctx, choose())
}

// pick returns up to n leading events that suit. No ruling has named them, and no
// other will, so that the outcome is beyond doubt.
func (r *run) pick(n int, suits func(scene int) bool) (ids []string, scenes []int) {
	latest := r.newest()
	r.mu.Lock()
	defer r.mu.Unlock()
	var shown []history.Event
	if latest != nil {
		shown = latest.Shown()
	}
	for i := 0; i < len(shown) && len(ids) < n; i++ {
		event := shown[i]
		if scene := r.record.SceneOf(event); scene >= 0 && scene != wideScene && (scene != travelScene || !r.travels) && !r.ruled[event.ID] && suits(scene) {
			ids, scenes, r.ruled[event.ID] = append(ids, event.ID), append(scenes, scene), true
		}
	}
	return ids, scenes
}

func undo(r history.Ruling) history.Ruling {
	return history.Ruling{Action: history.Undo, Undoes: r.Seq}
}

func anyScene(int) bool { return true }

var closings = []string{history.Resolve, history.MarkFalse}

// choose returns a ruling without an action if no event suits.
func (r *run) choose(dice *rand.Rand) history.Ruling {
	roll := dice.IntN(6)
	if roll == 0 {
		return history.Ruling{Action: history.Mute, Reporter: spammer}
	} else if roll > len(closings) {
		return r.merge()
	} else if ids, _ := r.pick(1, anyScene); len(ids) == 1 {
		return history.Ruling{Action: closings[roll-1], Events: ids}
	}
	return history.Ruling{}
}

// merge makes two events one: those given, and as many others as it takes.
func (r *run) merge(ids ...string) history.Ruling {
	others, _ := r.pick(2-len(ids), anyScene)
	if ids = append(others, ids...); len(ids) < 2 {
		return history.Ruling{}
	}
	return history.Ruling{Action: history.Merge, Events: ids}
}

// nest merges the survivor of a merge with a third event.
func (r *run) nest(inner history.Ruling) history.Ruling {
	if latest := r.newest(); latest != nil && latest.Epoch >= inner.FromEpoch {
		for _, event := range latest.Events {
			if slices.Contains(inner.Events, event.ID) {
				return r.merge(event.ID)
			}
		}
	}
	return history.Ruling{}
}

func (r *run) rule(ctx context.Context, ruling history.Ruling) (history.Ruling, bool) {
	r.mu.Lock()
	r.rulings++
	ruling.By, ruling.Note = author, fmt.Sprint("ruling-", r.rulings)
	r.mu.Unlock()
	var confirmed history.Ruling
	// A ruling that only repeats another is answered with that one.
	if ruling.Action == "" || !r.post(ctx, "/v1/rulings", ruling.Note, ruling, &confirmed) || confirmed.Note != ruling.Note {
		return ruling, false
	}
	ruling.Seq, ruling.At, ruling.FromEpoch = confirmed.Seq, confirmed.At, confirmed.FromEpoch
	r.say.Printf("ruling %d: %s %v %d", ruling.Seq, ruling.Action, ruling.Events, ruling.Undoes)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Rulings, r.record.Confirmed[ruling.Note] = append(r.record.Rulings, ruling), time.Now()
	return ruling, true
}

func (r *run) post(ctx context.Context, path, key string, request, answer any) (confirmed bool) {
	return r.request(ctx, http.MethodPost, path, key, request, answer)
}

// request tries the hubs in turn until one confirms it, or refuses it. Bytes are
// sent as they are, and anything else as JSON.
func (r *run) request(ctx context.Context, method, path, key string, request, answer any) (confirmed bool) {
	data, isFile := request.([]byte)
	if !isFile {
		data, _ = json.Marshal(request) // it holds only plain values
	}
	for i := len(key); ; i++ {
		hub := r.readers[i%len(r.readers)]
		header := bearer(r.cluster.Token)
		header.Set("Idempotency-Key", key)
		status, body, _ := r.exchange(ctx, method, hub.hub.URL+path, header, bytes.NewReader(data))
		if status == http.StatusOK || status == http.StatusCreated || status == http.StatusAccepted {
			return json.Unmarshal(body, answer) == nil
		}
		if status >= http.StatusBadRequest && status < http.StatusInternalServerError {
			r.say.Printf("%s refused %s %s with %d: %s", hub.hub.ID, path, data, status, body)
			refused := history.Rejection{Path: path, Said: string(bytes.TrimSpace(body)), Status: status, Retried: i > len(key)}
			note(r, &r.record.Rejections, history.Reading[history.Rejection]{Hub: hub.hub.ID, At: time.Now(), Value: refused})
			return false
		}
		if !sleep.For(ctx, retryWait) {
			return false
		}
	}
}
