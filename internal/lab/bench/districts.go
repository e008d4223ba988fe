package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"crest/internal/base/sleep"
	"crest/internal/model/district"
	"crest/internal/model/ranking"
	"crest/internal/workload"
)

// districtReaders is how many districts' rankings are read at once.
const districtReaders = 8

type districtKey struct {
	revisionKey
	district string
}

// districtSighting is every district's ranking of one revision, abridged, and when the last was read.
type districtSighting struct {
	Rankings []*ranking.Ranking
	At       time.Time
	// PhotoAt has when each of their events first had a photo.
	PhotoAt map[string]time.Time
}

// districtText is a district's ranking, whose producers are left as text. Each of a region's 300 names the whole fleet.
type districtText struct {
	ranking.Ranking
	Producers json.RawMessage `json:"producers"`
}

// abridged has no producers, and a digest in place of the missing cloudlets.
func (d districtText) abridged() *ranking.Ranking {
	r := d.Ranking
	if len(r.Missing) > 0 {
		text, _ := json.Marshal(r.Missing) // They came from JSON.
		r.Missing = []ranking.Missing{{ID: fmt.Sprintf("%d cloudlets, with the digest %x", len(r.Missing), xxhash.Sum64(text))}}
	}
	return &r
}

func readDistricts(o Options) (ids []string, _ error) {
	if o.DistrictK == 0 {
		return nil, nil
	}
	m, err := district.Read(filepath.Join(o.Workload, workload.DistrictsFile))
	if err != nil {
		return nil, fmt.Errorf("--district-k needs a workload with districts: %w", err)
	}
	for _, d := range m.All() {
		ids = append(ids, d.ID)
	}
	return ids, nil
}

// readDistricts reads each district's ranking of a revision. It tries again until the settling time is over, since a hub may be down.
func (w *watcher) readDistricts(ctx context.Context, e *epochRecord, whole *ranking.Ranking, timePhotos bool) {
	alive := ctx
	ctx, cancel := context.WithTimeout(ctx, w.settle)
	defer cancel()
	producers, _ := json.Marshal(whole.Producers) // They came from JSON.
	rankings := make([]*ranking.Ranking, len(w.districts))
	var readers errgroup.Group
	readers.SetLimit(districtReaders)
	for i, id := range w.districts {
		readers.Go(func() error {
			path := districtPath(id, whole)
			var own districtText
			err := getJSON(ctx, w.reader, path, &own)
			for err != nil && sleep.For(ctx, photoPoll) {
				err = getJSON(ctx, w.reader, path, &own)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			rankings[i] = own.abridged()
			if bytes.Equal(own.Producers, producers) {
				return nil
			}
			var named []ranking.Producer
			err = json.Unmarshal(own.Producers, &named)
			if diff := listDifference("producers", named, whole.Producers); diff != "" {
				return fmt.Errorf("%s differs from the whole region's ranking: %s", path, diff)
			}
			return err
		})
	}
	err := readers.Wait()
	seen := districtSighting{Rankings: rankings, At: time.Now()}
	if err == nil && timePhotos {
		seen.PhotoAt = w.awaitFirstPhotos(ctx, whole)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		e.Districts[whole.Revision] = seen
	} else if !errors.Is(alive.Err(), context.Canceled) { // or else the hub's site was lost
		w.failures = append(w.failures, err.Error())
	}
}

func districtPath(id string, whole *ranking.Ranking) string {
	return fmt.Sprintf("/v1/districts/%s/rankings/%d?revision=%d", url.PathEscape(id), whole.Epoch, whole.Revision)
}

// awaitFirstPhotos reads a revision's districts until all their events have a photo, or ctx ends.
func (w *watcher) awaitFirstPhotos(ctx context.Context, whole *ranking.Ranking) map[string]time.Time {
	photoAt := map[string]time.Time{}
	hasAll := func(id string) bool {
		var own struct{ Events []ranking.Event }
		all := getJSON(ctx, w.reader, districtPath(id, whole), &own) == nil
		for _, event := range own.Events {
			if all = all && len(event.Photos) > 0; len(event.Photos) > 0 {
				photoAt[event.ID] = cmp.Or(photoAt[event.ID], time.Now())
			}
		}
		return all
	}
	lacking := slices.DeleteFunc(slices.Clone(w.districts), hasAll)
	for len(lacking) > 0 && sleep.For(ctx, latePoll) {
		lacking = slices.DeleteFunc(lacking, hasAll)
	}
	return photoAt
}

// checkDistricts holds each district's ranking that was read to that of crest rank.
func (r *record) checkDistricts() (found []string) {
	if r.central == nil {
		return nil // the failure of crest rank is already a violation
	}
	for _, e := range r.epochs {
		for revision, seen := range e.Districts {
			for i, got := range seen.Rankings {
				diff := "crest rank has none"
				if want := r.centralDistricts[districtKey{revisionKey{e.Number, revision}, r.districts[i]}]; want != nil {
					diff = cmp.Or(difference(got, want), listDifference("reaching", got.Reaching, want.Reaching))
				}
				if diff != "" {
					found = append(found, fmt.Sprintf("epoch %d revision %d: the district %s differs from crest rank: %s", e.Number, revision, r.districts[i], diff))
				}
			}
		}
	}
	slices.Sort(found)
	return found
}

func (r *record) addDistricts(m *metrics) {
	if len(r.districts) == 0 {
		return
	}
	m.spread("district_delay", r.districtDelays(), time.Second, "s")
	m.spread("brisk_district_delay", r.brisk().districtDelays(), time.Second, "s")
	r.addDistrictPhotos(m)
	checked := 0
	for _, e := range r.epochs {
		checked += len(e.Districts) * len(r.districts)
	}
	m.count("district_rankings_checked", checked)
	m.count("recounted_rankings", r.recounted.Rankings)
	m.count("recounted_rows", r.recounted.Rows)
	m.count("recounted_homes_trusted", r.recounted.TrustedHomes)
}

// addDistrictPhotos times each row of a district that has a photo to be had. One that shows none within the time to settle counts as that time, and as short.
func (r *record) addDistrictPhotos(m *metrics) {
	var delays []time.Duration
	short, bare := 0, 0
	for _, e := range r.timed() {
		first, covered := r.covering(e)
		if !covered {
			continue
		}
		seen := e.Districts[first.Revision]
		for _, own := range seen.Rankings {
			for _, event := range own.Events {
				if at, shown := seen.PhotoAt[event.ID]; shown {
					delays = append(delays, at.Sub(r.end(e.Number)))
				} else if r.available[eventKey{e.Number, event.ID}] > 0 {
					delays, short = append(delays, r.settle), short+1
				} else {
					bare++
				}
			}
		}
	}
	m.spread("district_photo_delay", delays, time.Second, "s")
	m.count("district_rows_with_photos", len(delays))
	m.count("district_rows_short", short)
	m.count("district_rows_without_photos", bare)
}

// districtDelays adds to each ranking's delay the time until all of its districts had been read.
func (r *record) districtDelays() []time.Duration {
	delays := r.rankingDelays()
	for i, e := range r.timed() {
		if seen, covered := r.covering(e); covered {
			delays[i] += cmp.Or(e.Districts[seen.Revision].At, seen.At.Add(r.settle)).Sub(seen.At)
		}
	}
	return delays
}

// joinDistricts keeps the earlier of two hubs' sightings.
func (e *epochRecord) joinDistricts(other *epochRecord) {
	for revision, seen := range other.Districts {
		if known, ok := e.Districts[revision]; !ok || seen.At.Before(known.At) {
			e.Districts[revision] = seen
		}
	}
}
