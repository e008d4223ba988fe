package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	_ "image/jpeg" // the formats that a preview may have
	_ "image/png"
	"net"
	"slices"
	"sync"
	"time"

	_ "golang.org/x/image/webp"

	"crest/internal/base/sleep"
	"crest/internal/model/ranking"
	"crest/internal/ops/rehearsal"
)

// The pauses between polls bound the error of each figure.
const (
	rankingPoll = 10 * time.Millisecond
	photoPoll   = 100 * time.Millisecond
	latePoll    = time.Second

	photosWanted = 3
)

// watcher polls the hubs for each epoch, as an impatient client would. It stays with the hub that first had the epoch.
type watcher struct {
	schedule
	reader *rehearsal.Reader
	photos bool // whether any are expected
	settle time.Duration
	// announce is told of each revision at its first sight.
	announce func(*epochRecord, sighting)

	fetching sync.WaitGroup
	mu       sync.Mutex
	previews map[string]preview
	failures []string
}

// watchAll returns when no epoch has anything left to show, or the last has had
// its time to settle.
func (w *watcher) watchAll(ctx context.Context, epochs []*epochRecord) {
	w.previews = map[string]preview{}
	deadline := w.end(epochs[len(epochs)-1].Number).Add(w.settle)
	var watching sync.WaitGroup
	for _, e := range epochs {
		watching.Go(func() { w.watch(ctx, e, deadline) })
	}
	watching.Wait()
	// A revision that was final when last seen must still be the same.
	for _, e := range epochs {
		if e.newest() != nil {
			w.poll(ctx, e)
		}
	}
	w.fetching.Wait()
}

func (w *watcher) watch(ctx context.Context, e *epochRecord, deadline time.Time) {
	if !sleep.Until(ctx, w.end(e.Number).Add(-w.epsilon())) {
		return
	}
	waiting, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	first := w.reader.AwaitFirst(waiting, e.Number, func() time.Duration { pause, _ := w.nextPoll(e); return pause })
	if e.WatchedUntil = time.Now(); first == nil {
		return
	}
	w.note(ctx, e, first)
	for pause, more := w.nextPoll(e); more && sleep.For(waiting, pause); pause, more = w.nextPoll(e) {
		w.poll(ctx, e)
	}
}

func (w *watcher) nextPoll(e *epochRecord) (pause time.Duration, more bool) {
	settling := time.Since(w.end(e.Number)) < w.settle
	_, covered := w.covering(e)
	switch {
	case !covered && settling:
		return rankingPoll, true
	case !covered:
		return latePoll, true
	case w.photos && settling && e.lacksPhotos():
		return photoPoll, true
	}
	return latePoll, !e.newest().Complete
}

// poll treats an error as the ranking not being readable yet.
func (w *watcher) poll(ctx context.Context, e *epochRecord) {
	r, err := w.reader.Ranking(ctx, e.Number)
	if e.WatchedUntil = time.Now(); err == nil {
		w.note(ctx, e, r)
	}
}

func (w *watcher) note(ctx context.Context, e *epochRecord, r *ranking.Ranking) {
	seen := sighting{r, e.WatchedUntil}
	if e.see(seen) {
		w.announce(e, seen)
		if len(w.districts) > 0 {
			first, _ := w.covering(e)
			w.fetching.Go(func() { w.readDistricts(ctx, e, r, w.photos && first.Ranking == r) })
		}
	}
	for _, event := range r.Events {
		for _, photo := range event.Photos {
			w.fetchOnce(ctx, photo.URL)
		}
	}
}

// see notes a sighting, and reports whether it is of a new revision.
func (e *epochRecord) see(seen sighting) (isNew bool) {
	for _, event := range seen.Events {
		for len(e.PhotosAt[event.ID]) < len(event.Photos) {
			e.PhotosAt[event.ID] = append(e.PhotosAt[event.ID], seen.At)
		}
	}
	failure := ""
	switch last := e.newest(); {
	case seen.Epoch != e.Number:
		failure = fmt.Sprintf("the hub answered with epoch %d", seen.Epoch)
	case last == nil || seen.Revision > last.Revision:
		e.Revisions = append(e.Revisions, seen)
		return true
	case seen.Revision < last.Revision:
		failure = fmt.Sprintf("revision %d was served after revision %d", seen.Revision, last.Revision)
	default:
		if diff := difference(seen.Ranking, last); diff != "" {
			failure = fmt.Sprintf("revision %d changed after it was published: %s", seen.Revision, diff)
		}
	}
	if failure != "" && !slices.Contains(e.Failures, failure) {
		e.Failures = append(e.Failures, failure)
	}
	return false
}

func (e *epochRecord) lacksPhotos() bool {
	return slices.ContainsFunc(e.newest().Events, func(event ranking.Event) bool { return len(e.PhotosAt[event.ID]) < photosWanted })
}

// fetchOnce makes sure, without holding up the polls, that a URL gives an image.
func (w *watcher) fetchOnce(ctx context.Context, url string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, known := w.previews[url]; known {
		return
	}
	w.previews[url] = preview{}
	w.fetching.Go(func() {
		var size image.Config
		data, err := w.reader.Get(ctx, url)
		if err == nil {
			size, _, err = image.DecodeConfig(bytes.NewReader(data))
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		if _, down := errors.AsType[*net.OpError](err); down || err != nil && ctx.Err() != nil {
			delete(w.previews, url) // the hub has just been killed, so the next poll tries again
			return
		}
		w.previews[url] = preview{Bytes: len(data), LongSidePx: max(size.Width, size.Height)}
		if err != nil {
			w.failures = append(w.failures, fmt.Sprintf("a ranking names the photo %s, which cannot be shown: %v", url, err))
		}
	})
}
