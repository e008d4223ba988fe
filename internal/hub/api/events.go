package api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"

	"crest/internal/hub/gallery"
	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// event is the reply for one event. For an ID that was merged away, all but
// ID and Lineage describe the event that it became.
type event struct {
	ID         string `json:"id"`
	MergedInto string `json:"merged_into,omitempty"`
	// Description is left out for an event that was never ranked and is forgotten.
	*ranking.Description
	// Ranked is whether the latest ranking lists the event. If not, the
	// placement is from the last that did, and is left out if none ever did.
	Ranked bool `json:"ranked"`
	*placement
	WhyNot *absence `json:"why_not,omitempty"`
	// Late is there while the event is one of the open late events.
	Late *lateness `json:"late,omitempty"`
	// Texts are the Samples' texts.
	Texts        []string         `json:"texts"`
	Samples      []gallery.Sample `json:"samples"`
	Photos       []ranking.Photo  `json:"photos"`
	HiddenPhotos []ranking.Photo  `json:"hidden_photos"`
	// Lineage holds the announcements that name the ID.
	Lineage []ranking.Change `json:"lineage"`
}

// placement is an event's place in one ranking.
type placement struct {
	Epoch     int64         `json:"epoch"`
	Revision  int           `json:"revision"`
	Complete  bool          `json:"complete"`
	Rank      int           `json:"rank"`
	Score     uint64        `json:"score"`
	Reporters uint64        `json:"reporters"`
	Disputed  uint64        `json:"disputed"`
	Cloudlets int           `json:"cloudlets"`
	Trend     ranking.Trend `json:"trend"`
	// Weight is what its kind multiplies its score by.
	Weight uint64 `json:"weight"`
	// RankIn names the district that Rank is of, if only that ranks the event.
	RankIn string `json:"rank_in,omitempty"`
}

// resolve returns the ID in a request's path, and the one that its event goes by now.
func (s *server) resolve(r *http.Request) (asked, current catalog.ID, err error) {
	if strings.HasPrefix(r.PathValue("id"), "Q-") {
		return 0, 0, surelyNotFound("an ID that starts with Q- lasts only as long as its ranking on demand, which says all that is known of the event")
	}
	if asked, err = catalog.ParseID(r.PathValue("id")); err != nil {
		return 0, 0, surelyNotFound("%v", err)
	}
	known, _ := s.Ledger.Catalog()
	current, ok := known.Resolve(s.Ledger.Placed(asked))
	if !ok && asked.Provisional() {
		return 0, 0, fail(http.StatusNotFound, "%s is a provisional ID; it leads to an event once its node is back, and a ranking has learnt from its reports", asked)
	} else if !ok {
		return 0, 0, fail(http.StatusNotFound, "there is no event %s; use an ID from a ranking", asked)
	}
	return asked, current, nil
}

func (s *server) getEvent(r *http.Request) (any, error) {
	id, current, err := s.resolve(r)
	if err != nil {
		return nil, err
	}
	reply := event{ID: id.String(), Samples: []gallery.Sample{}, Lineage: s.Ledger.ChangesOf(id.String())}
	if current != id {
		reply.MergedInto = current.String()
	}
	var shown, hidden []string
	latest := cmp.Or(s.Ledger.Latest(), &ranking.Ranking{})
	if last, err := s.lastExcerptOf(current.String()); err == nil {
		s.addPlacement(&reply, last, latest, current.String())
		shown, hidden = s.sortOutHidden(s.Gallery.PhotosIn(last, uint64(current)))
		reply.Samples = append(reply.Samples, s.Gallery.SamplesIn(last, uint64(current))...)
	} else if !errors.Is(err, ledger.ErrNotFound) {
		return nil, err
	}
	reply.Photos, reply.HiddenPhotos = photoLinks(shown), photoLinks(hidden)
	if !reply.Ranked {
		known, rules := s.Ledger.Catalog()
		if description, ok := known.Describe(current, rules); ok {
			reply.Description = &description
		}
		if reply.Description != nil {
			reply.Description = new(*reply.Description)
			reply.District = s.Ledger.Homes()(current.String())
		}
		if latest := s.Ledger.Latest(); latest != nil {
			reply.WhyNot = s.absenceOf(current, latest)
		}
	}
	if err := s.addLateness(&reply, current.String()); err != nil {
		return nil, err
	}
	s.narrowSamples(reply.Samples, holderOf(r).Districts)
	if redacted(r) {
		s.redactEvent(&reply)
	}
	reply.Texts = make([]string, len(reply.Samples))
	for i, sample := range reply.Samples {
		reply.Texts[i] = sample.Text
	}
	return reply, nil
}

func (s *server) addPlacement(reply *event, last, latest *ranking.Ranking, id string) {
	e, rankIn := last.Find(id)
	reply.Description = &e.Description
	reply.Ranked = cmp.Or(cmp.Compare(last.Epoch, latest.Epoch), last.Revision-latest.Revision) >= 0 // a later one may have come out meanwhile
	reply.placement = &placement{last.Epoch, last.Revision, last.Complete, e.Rank, e.Score, e.Reporters, e.Disputed, e.Cloudlets, e.Trend, s.weight(e.Kind, last.Epoch), rankIn}
}

func (s *server) addLateness(reply *event, id string) error {
	all, err := s.lateEvents()
	if at := slices.IndexFunc(all, func(late lateListings) bool { return late.id == id }); at >= 0 {
		reply.Late = &all[at].lateness
	}
	return err
}

func (s *server) weight(kind string, epoch int64) uint64 {
	kinds := catalog.NewKinds(s.Ledger.RulesFor(epoch))
	return kinds.Of(kinds.Number(kind)).Weight
}
