package api

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"

	"crest/internal/hub/access"
	"crest/internal/hub/calls"
	"crest/internal/hub/webhook"
	"crest/internal/model/push"
	"crest/internal/model/ranking"
)

// graveUrgency is that of someone who is hurt. A plea with no sign reaches it by waiting.
const graveUrgency = 20

// NewPusher returns one that pushes what the API would show.
func NewPusher(o Options) *webhook.Pusher {
	s := newServer(o)
	s.Calls.KeepScenes(s.sceneMap)
	return &webhook.Pusher{Ledger: o.Ledger, Now: o.Now, NewsFor: s.newsFor, About: func() (string, bool) {
		id := s.identity()
		return id.ID, id.Drill
	}}
}

func (s *server) newsFor(reader access.Holder) webhook.News {
	var read *ranking.Ranking
	var ranked []push.Item
	return func() ([]push.Item, bool) {
		if latest := s.Ledger.Latest(); latest != read {
			read, ranked = latest, slices.Concat(s.darkDistricts(latest, reader), s.leaders(latest, reader))
		}
		scenes, isWhole := s.graveScenes(reader)
		return append(scenes, ranked...), isWhole
	}
}

// itemOf takes a describe that gives nil for what has just ended.
func itemOf(t push.Type, describe func() any, ids ...string) push.Item {
	item := push.Item{Type: t, Describe: func() (text json.RawMessage) {
		if data := describe(); data != nil {
			text, _ = json.Marshal(data) // The API's own types always encode.
		}
		return text
	}}
	for _, id := range ids {
		item.Keys = append(item.Keys, t.Key(id))
	}
	return item
}

// graveScenes returns those that nobody has.
func (s *server) graveScenes(reader access.Holder) (items []push.Item, isWhole bool) {
	page, err := s.Calls.Scenes(calls.SceneQuery{Show: calls.Unowned, Districts: reader.Districts, Now: s.Now(), Limit: math.MaxInt32})
	for _, found := range page.Scenes {
		if found.RankAt(page.Now).Urgency < graveUrgency {
			continue
		}
		var ids []string
		for _, m := range found.Members {
			ids = append(ids, m.ID)
		}
		items = append(items, itemOf(push.GraveScene, func() any {
			if shown, err := s.showScene(found, reader, page.Now, 0); err == nil && shown != nil {
				return shown
			}
			return nil
		}, ids...))
	}
	return items, err == nil && !page.Partial
}

// darkDistricts returns those of whose cloudlets a ranking counts none.
func (s *server) darkDistricts(latest *ranking.Ranking, reader access.Holder) (items []push.Item) {
	newest := s.newestRules()
	homeOf := func(cloudlet string) string {
		if site := newest.Site(cloudlet); site != nil {
			return newest.Districts.HomeOf(*site)
		}
		return ""
	}
	missing := map[string][]ranking.Missing{}
	for _, m := range latest.Missing {
		missing[homeOf(m.ID)] = append(missing[homeOf(m.ID)], m)
	}
	for _, p := range latest.Producers {
		delete(missing, homeOf(p.ID))
	}
	for _, d := range newest.Districts.All() {
		if lacking := missing[d.ID]; lacking != nil && reader.Districts.Cover(d.ID) {
			data := map[string]any{"id": d.ID, "name": d.Name, "epoch": latest.Epoch, "missing": lacking}
			items = append(items, itemOf(push.DarkDistrict, func() any { return data }, d.ID))
		}
	}
	return items
}

// leaders returns the events of the region's ranking, or of those of the reader's districts.
func (s *server) leaders(latest *ranking.Ranking, reader access.Holder) (items []push.Item) {
	rankings := []*ranking.Ranking{latest}
	if !reader.Districts.All() {
		rankings = nil
		for _, id := range reader.Districts {
			rankings = append(rankings, cmp.Or(latest.OfDistrict(id), new(ranking.Ranking)))
		}
	}
	for _, r := range rankings {
		for _, e := range r.Events {
			if e.Photos, e.Area, e.Densest = []ranking.Photo{}, nil, nil; reader.Role.Redacted() {
				e.Description = s.redactDescription(e.Description)
			}
			data := struct {
				ranking.Event
				Epoch    int64 `json:"epoch"`
				Complete bool  `json:"complete"`
			}{e, r.Epoch, r.Complete}
			items = append(items, itemOf(push.NewLeader, func() any { return data }, e.ID))
		}
	}
	return items
}
