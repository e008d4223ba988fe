package incident

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// The model keeps one card for each incident, and changes it as things happen.
func TestIncidentsFollowWhatHappensToTheirEvents(t *testing.T) {
	type card struct {
		status   Status
		owner    int64
		events   []string
		verified bool
	}
	rapid.Check(t, func(t *rapid.T) {
		cards := map[string]*card{}
		r := &Record{Sightings: map[string]Sighting{}, Settings: rules.Default().Settings, PresentID: func(event string) string {
			for id, c := range cards {
				if slices.Contains(c.events, event) {
					return id
				}
			}
			return event
		}}
		for epoch := range rapid.Int64Range(1, 30).Draw(t, "epochs") {
			at, fresh := r.Settings.End(epoch), fmt.Sprint("E-", epoch+1)
			deed, id, other := "rank", "", ""
			if ids := slices.Sorted(maps.Keys(cards)); len(ids) > 0 {
				deed = rapid.SampledFrom([]string{"rank", "status", "owner", "verify", "pin", "resolve", "merge", "split"}).Draw(t, "deed")
				id, other = rapid.SampledFrom(ids).Draw(t, "id"), rapid.SampledFrom(ids).Draw(t, "other")
			}
			switch c := cards[id]; {
			case deed == "rank":
				cards[fresh], r.Sightings[fresh] = &card{Open, 0, []string{fresh}, false}, Sighting{}.And(epoch, at, 6)
			case deed == "status":
				c.status = rapid.SampledFrom(Statuses).Draw(t, "status")
				r.Handlings = append(r.Handlings, Handling{Events: c.events, Status: c.status, At: at})
			case deed == "owner":
				c.owner, r.Handlings = epoch, append(r.Handlings, Handling{Events: c.events, Owner: new(fmt.Sprint(epoch)), At: at})
			case deed == "verify":
				c.verified, r.Handlings = !c.verified, append(r.Handlings, Handling{Events: c.events, Verified: new(!c.verified), At: at})
			case deed == "pin": // of an event that was never ranked
				cards[fresh] = &card{Open, 0, []string{fresh}, false}
				r.Handlings = append(r.Handlings, Handling{Events: []string{fresh}, Pinned: new(true), About: &Subject{}, At: at})
			case deed == "resolve":
				c.status, r.Closings = Closed, append(r.Closings, rules.Ruling{Action: rules.Resolve, Events: []string{id}, At: at, FromEpoch: epoch + 1})
			case deed == "split":
				cards[fresh], r.Sightings[fresh] = &card{Open, c.owner, []string{fresh}, false}, Sighting{}.And(epoch, at, 6)
				r.Changes = append(r.Changes, ranking.Change{Epoch: epoch, Type: ranking.Split, From: []string{id}, To: []string{id, fresh}})
			case id != other:
				c.status = Statuses[min(slices.Index(Statuses, c.status), slices.Index(Statuses, cards[other].status))]
				c.owner, c.events = max(c.owner, cards[other].owner), slices.Concat(c.events, cards[other].events)
				c.verified = c.verified || cards[other].verified
				delete(cards, other)
				r.Changes = append(r.Changes, ranking.Change{Epoch: epoch, Type: ranking.Merge, From: []string{id, other}, To: []string{id}})
			}
			got, want := map[string]string{}, map[string]string{}
			for _, in := range r.All() {
				got[in.ID] = fmt.Sprintf("%s %02s %d %t", in.Status, in.Owner, len(in.Events), in.Verified)
			}
			for id, c := range cards {
				want[id] = fmt.Sprintf("%s %02d %d %t", c.status, c.owner, len(c.events), c.verified)
			}
			if !maps.Equal(got, want) {
				t.Fatalf("got %v, want %v", got, want)
			}
		}
	})
}

func TestAClosedIncidentOpensOnlyIfItsEventReturnsWithNewReports(t *testing.T) {
	noon := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	for _, c := range []struct {
		was, want Status
		away      int64
		window    int
	}{{Closed, Closed, 6, 6}, {Closed, Open, 7, 6}, {Closed, Closed, 99, rules.WindowAll}, {OnScene, OnScene, 7, 6}} {
		r := Record{
			Sightings: map[string]Sighting{"E-1": Sighting{}.And(1, noon, c.window).And(1+c.away, noon.Add(time.Hour), c.window)},
			Handlings: []Handling{{Events: []string{"E-1"}, Status: c.was, At: noon.Add(time.Minute)}}, PresentID: func(event string) string { return event },
		}
		if got := r.All()[0].Status; got != c.want {
			t.Errorf("%+v is %s", c, got)
		}
	}
}
