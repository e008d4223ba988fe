package api

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/contain"
	"crest/internal/hub/access"
	"crest/internal/hub/calls"
	"crest/internal/hub/webhook"
	"crest/internal/model/push"
	"crest/internal/model/ranking"
	"crest/internal/model/scene"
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
	return func(ctx context.Context) push.News {
		news := s.graveScenes(ctx, reader)
		if latest := s.Ledger.Latest(); latest != read {
			read, ranked = latest, slices.Concat(s.darkDistricts(latest, reader), s.leaders(latest, reader))
		}
		news.Items = append(news.Items, ranked...)
		return news
	}
}

func itemOf(t push.Type, id string, data any) push.Item {
	return push.Item{Type: t, Keys: []string{t.Key(id)}, Describe: func() json.RawMessage { return pushData(data) }}
}

func pushData(data any) json.RawMessage {
	text, _ := json.Marshal(data) // The API's own types always encode.
	return text
}

// graveScenes returns those that want a team.
func (s *server) graveScenes(ctx context.Context, reader access.Holder) (news push.News) {
	wanting, err := s.Calls.Wanting(ctx, reader.Districts, graveUrgency, s.Now(), s.Ledger.RealInTheDrill())
	if err != nil || wanting.Partial {
		news.Lacking = []push.Type{push.GraveScene}
	}
	news.Items = make([]push.Item, len(wanting.Scenes))
	for i, one := range wanting.Scenes {
		part := one.Unattended()
		item := push.Item{Type: push.GraveScene, Urgency: part.RankAt(wanting.Now).Urgency}
		item.Describe = func() json.RawMessage { return s.describeScene(one, part, reader, wanting.Now) }
		item.Pin, item.WaverM = one.Pin()
		for _, m := range part.Members {
			key := push.CallKey(m.ID, standingOf(m, one.DestinationOf(m), wanting.Real[m.Row]))
			item.Keys = append(item.Keys, key)
			if m.Return.After != 0 || wanting.Real[m.Row] {
				item.Returned = append(item.Returned, key)
			}
		}
		news.Items[i] = item
	}
	return news
}

// standingOf changes when a call comes back, when a team would be sent elsewhere for it, or when it turns out to be no part of a drill.
// The ledger keeps it, so it must be the same in every release.
func standingOf(m *scene.Member, to scene.Destination, isRealInADrill bool) uint64 {
	text := make([]byte, 0, 72)
	if isRealInADrill {
		text = append(text, "real"...)
	}
	for _, n := range []uint64{
		m.Return.After, to.House, to.Building, uint64(to.Qualifiers[0]), uint64(to.Qualifiers[1]), uint64(to.Qualifiers[2]), uint64(to.Street), uint64(to.Rest),
	} {
		text = binary.BigEndian.AppendUint64(text, n)
	}
	return xxhash.Sum64(text)
}

// describeScene returns nil for one that has changed. One that cannot be described holds up no other.
func (s *server) describeScene(one, part *scene.Scene, reader access.Holder, now time.Time) (data json.RawMessage) {
	err := contain.Run(func() error {
		found, err := s.Calls.AsListed(one)
		if err != nil {
			return err
		}
		shown, err := s.showPart(found, part, reader, now)
		if shown != nil && err == nil {
			shown.Owner, shown.Teams = "", nil // A program must not take a team that has left for one that is on its way.
			data = pushData(struct {
				*shownScene
				FormerTeams []string `json:"former_teams,omitempty"`
				OtherTeams  []string `json:"other_teams,omitempty"`
			}{shown, teamsOf(part, reader), teamsOf(one.Attended(), reader)})
		}
		return err
	})
	if err != nil && !errors.Is(err, calls.ErrNoScene) {
		slog.Warn("cannot describe a scene for a webhook; it is tried again", "scene", one.ID(), "error", err)
	}
	return data
}

// showPart gives some of a scene's calls under the ID and the place of the whole.
func (s *server) showPart(found calls.FoundScene, part *scene.Scene, reader access.Holder, now time.Time) (*shownScene, error) {
	whole, err := s.showScene(found, reader, now, 0)
	if whole == nil || err != nil || part == found.Scene {
		return whole, err
	}
	found.Scene = part
	shown, err := s.showScene(found, reader, now, 0)
	if shown != nil {
		shown.ID, shown.Title, shown.Place = whole.ID, whole.Title, whole.Place
	}
	return shown, err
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
			items = append(items, itemOf(push.DarkDistrict, d.ID, data))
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
			items = append(items, itemOf(push.NewLeader, e.ID, data))
		}
	}
	return items
}
