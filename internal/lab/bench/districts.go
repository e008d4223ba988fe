package bench

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"time"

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

// districtSighting is every district's ranking of one revision, without its producers, and when the last was read.
type districtSighting struct {
	Rankings []*ranking.Ranking
	At       time.Time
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
func (w *watcher) readDistricts(ctx context.Context, e *epochRecord, whole *ranking.Ranking) {
	ctx, cancel := context.WithTimeout(ctx, w.settle)
	defer cancel()
	rankings := make([]*ranking.Ranking, len(w.districts))
	var readers errgroup.Group
	readers.SetLimit(districtReaders)
	for i, id := range w.districts {
		readers.Go(func() error {
			path := fmt.Sprintf("/v1/districts/%s/rankings/%d?revision=%d", url.PathEscape(id), whole.Epoch, whole.Revision)
			err := getJSON(ctx, w.reader, path, &rankings[i])
			for err != nil && sleep.For(ctx, photoPoll) {
				err = getJSON(ctx, w.reader, path, &rankings[i])
			}
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			if diff := listDifference("producers", rankings[i].Producers, whole.Producers); diff != "" {
				return fmt.Errorf("%s differs from the whole region's ranking: %s", path, diff)
			}
			rankings[i].Producers = nil
			return nil
		})
	}
	err := readers.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		w.failures = append(w.failures, err.Error())
		return
	}
	e.Districts[whole.Revision] = districtSighting{rankings, time.Now()}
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
	checked := 0
	for _, e := range r.epochs {
		checked += len(e.Districts) * len(r.districts)
	}
	m.count("district_rankings_checked", checked)
	m.count("recounted_rankings", r.recounted.Rankings)
	m.count("recounted_rows", r.recounted.Rows)
	m.count("recounted_homes_trusted", r.recounted.TrustedHomes)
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
