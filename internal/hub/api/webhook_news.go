package api

import (
	"cmp"
	"encoding/json"
	"slices"

	"crest/internal/hub/access"
	"crest/internal/hub/calls"
	"crest/internal/hub/webhook"
	"crest/internal/model/push"
	"crest/internal/model/ranking"
)

const (
	// graveUrgency is that of someone who is hurt. A plea with no sign reaches it by waiting.
	graveUrgency = 20
	// mostPushedCalls bounds the calls that name a scene. Its gravest come first.
	mostPushedCalls = 100
)

// NewPusher returns one that pushes what the API would show.
func NewPusher(o Options) *webhook.Pusher {
	s := newServer(o)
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

func itemOf(t push.Type, data any, ids ...string) push.Item {
	item := push.Item{Type: t}
	item.Data, _ = json.Marshal(data) // The API's own types always encode.
	for _, id := range ids {
		item.Keys = append(item.Keys, t.Key(id))
	}
	return item
}

// graveScenes returns those that nobody has.
func (s *server) graveScenes(reader access.Holder) (items []push.Item, isWhole bool) {
	q := sceneQuery{reader: reader, SceneQuery: calls.SceneQuery{Show: calls.Unowned, Districts: reader.Districts, Limit: mostCalls}}
	for {
		page, err := s.scenePage(q)
		if err != nil {
			return items, false
		}
		for _, one := range page.Scenes {
			if one.Urgency < graveUrgency {
				return items, !page.Partial
			}
			items = append(items, itemOf(push.GraveScene, one, one.Calls[:min(len(one.Calls), mostPushedCalls)]...))
		}
		if q.After = page.Next; q.After == "" {
			return items, !page.Partial
		}
	}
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
			items = append(items, itemOf(push.DarkDistrict, map[string]any{"id": d.ID, "name": d.Name, "epoch": latest.Epoch, "missing": lacking}, d.ID))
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
			items = append(items, itemOf(push.NewLeader, struct {
				ranking.Event
				Epoch    int64 `json:"epoch"`
				Complete bool  `json:"complete"`
			}{e, r.Epoch, r.Complete}, e.ID))
		}
	}
	return items
}
