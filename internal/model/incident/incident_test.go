package incident

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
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
		owners   []string
		events   []string
		verified bool
	}
	rapid.Check(t, func(t *rapid.T) {
		cards := map[string]*card{}
		r := &Record{Sightings: map[string]Sighting{}, PresentID: func(event string) string {
			for id, c := range cards {
				if slices.Contains(c.events, event) {
					return id
				}
			}
			return event
		}}
		var book Book
		for epoch := range rapid.Int64Range(1, 30).Draw(t, "epochs") {
			at, fresh := endOf(epoch), fmt.Sprint("E-", epoch+1)
			deed, id, other := "rank", "", ""
			if ids := slices.Sorted(maps.Keys(cards)); len(ids) > 0 {
				deed = rapid.SampledFrom([]string{"rank", "status", "owner", "verify", "pin", "resolve", "merge", "split"}).Draw(t, "deed")
				id, other = rapid.SampledFrom(ids).Draw(t, "id"), rapid.SampledFrom(ids).Draw(t, "other")
			}
			switch c := cards[id]; {
			case deed == "rank":
				cards[fresh], r.Sightings[fresh] = &card{Open, nil, []string{fresh}, false}, Sighting{}.And(epoch, at, 6)
			case deed == "status":
				c.status = rapid.SampledFrom(Statuses).Draw(t, "status")
				r.Handlings = append(r.Handlings, Handling{Events: c.events, Status: c.status, At: at})
			case deed == "owner":
				c.owners, r.Handlings = []string{fmt.Sprint(epoch)}, append(r.Handlings, Handling{Events: c.events, Owner: new(fmt.Sprint(epoch)), At: at})
			case deed == "verify":
				c.verified, r.Handlings = !c.verified, append(r.Handlings, Handling{Events: c.events, Verified: new(!c.verified), At: at})
			case deed == "pin": // of an event that was never ranked
				cards[fresh] = &card{Open, nil, []string{fresh}, false}
				r.Handlings = append(r.Handlings, Handling{Events: []string{fresh}, Pinned: new(true), About: &Subject{}, At: at})
			case deed == "resolve":
				c.status = Closed
				r.Closings = append(r.Closings, Closing{Ruling: rules.Ruling{Seq: uint64(epoch), Action: rules.Resolve, Events: []string{id}, At: at, FromEpoch: epoch + 1, LastChange: uint64(epoch)}})
			case deed == "split":
				cards[fresh], r.Sightings[fresh] = &card{Open, c.owners, []string{fresh}, false}, Sighting{}.And(epoch, at, 6)
				r.Changes = append(r.Changes, announced(ranking.Change{Epoch: epoch, Type: ranking.Split, From: []string{id}, To: []string{id, fresh}}))
			case id != other:
				c.status = Statuses[min(slices.Index(Statuses, c.status), slices.Index(Statuses, cards[other].status))]
				c.owners, c.events = slices.Concat(c.owners, cards[other].owners), slices.Concat(c.events, cards[other].events)
				c.verified = c.verified || cards[other].verified
				delete(cards, other)
				r.Changes = append(r.Changes, announced(ranking.Change{Epoch: epoch, Type: ranking.Merge, From: []string{id, other}, To: []string{id}}))
			}
			got, want := map[string]string{}, map[string]string{}
			for _, in := range r.All() {
				got[in.ID] = fmt.Sprintf("%s %s %d %t", in.Status, setOf(strings.Split(in.Owner, " + ")...), len(in.Events), in.Verified)
			}
			for id, c := range cards {
				want[id] = fmt.Sprintf("%s %s %d %t", c.status, setOf(c.owners...), len(c.events), c.verified)
			}
			if !maps.Equal(got, want) {
				t.Fatalf("got %v, want %v", got, want)
			}
			if _, ranked := r.Sightings[fresh]; ranked {
				book.Sight(uint64(epoch+1), epoch, at, 6, listingOf(&book, fresh))
			}
			if rapid.Bool().Draw(t, "asked") {
				checkBook(t, &book, r, epoch)
			}
		}
		standing := r.Closings
		for epoch := range int64(4) { // Events return, and closings are undone.
			if ranked := slices.Sorted(maps.Keys(r.Sightings)); rapid.Bool().Draw(t, "returns") {
				id, at := rapid.SampledFrom(ranked).Draw(t, "id"), endOf(40+epoch)
				r.Sightings[id] = r.Sightings[id].And(40+epoch, at, 6)
				book.Sight(uint64(41+epoch), 39, endOf(39), 6, book.ListingOf(nil, 0))
				book.Sight(uint64(41+epoch), 40+epoch, at, 6, listingOf(&book, id))
			} else if len(standing) > 0 {
				standing[0].Undos = []Turn{{Ruling: rules.Ruling{Seq: uint64(40 + epoch), Action: rules.Undo, At: endOf(40 + epoch)}}}
				standing = standing[1:]
			}
			checkBook(t, &book, r, 40+epoch)
		}
	})
}

// setOf returns the different names, in order.
func setOf(names ...string) string {
	return strings.Trim(strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), " + "), " +")
}

var endOf = rules.Default().Settings.End

func announced(c ranking.Change) Announcement {
	c.Seq = uint64(c.Epoch)
	return Announcement{c, endOf(c.Epoch)}
}

func homeOf(event string) string { return fmt.Sprint(event[len(event)-1] % 2) }

func listingOf(book *Book, id string) Listing {
	return book.ListingOf([]ranking.Event{{ID: id, Description: ranking.Description{District: homeOf(id)}}}, 1)
}

func TestListingsThatContinueSayAsMuchAsWholeOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var brief, whole Book
		story := &Story{PresentID: func(event string) string { return event }}
		for step := range uint64(12) {
			var events []ranking.Event
			var all Listing
			for _, n := range rapid.SliceOfDistinct(rapid.IntRange(1, 5), rapid.ID).Draw(t, "events") {
				e := ranking.Event{ID: fmt.Sprint("E-", n)}
				e.District = rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "home")
				events, all.Events, all.Homes = append(events, e), append(all.Events, e.ID), append(all.Homes, e.District)
			}
			epoch, at := rapid.Int64Range(1, 9).Draw(t, "epoch"), time.Unix(int64(step+1), 0)
			brief.Sight(step+1, epoch, at, 2, brief.ListingOf(events, len(events)))
			whole.Sight(step+1, epoch, at, 2, all)
			if got, want := brief.List(story, Query{Limit: 9}), whole.List(story, Query{Limit: 9}); !reflect.DeepEqual(got, want) || brief.LastRanked("E-1") != whole.LastRanked("E-1") {
				t.Fatalf("got %+v, want %+v", got, want)
			}
		}
	})
}

// checkBook reads some query's incidents page by page, and each by every ID that it has.
func checkBook(t *rapid.T, book *Book, r *Record, epoch int64) {
	s := &Story{Closings: r.Closings, AnnouncedAt: func(i int) time.Time { return r.Changes[i].At }, PresentID: r.PresentID, Edition: uint64(epoch + 1), HomeOf: func(in Incident) (string, bool) { return homeOf(in.Events[0]), false }}
	s.Handlings = s.Handlings.Append(r.Handlings...)
	for _, c := range r.Changes {
		s.Changes = s.Changes.Append(c.Change)
	}
	if rapid.Bool().Draw(t, "then stored") {
		defer func() {
			parts, err := book.Save(s)
			loaded, failure := Load(parts)
			if err != nil || failure != nil {
				t.Fatal(err, failure)
			}
			*book = Book{table: loaded.table, notes: loaded.notes}
		}()
	}
	q := Query{
		Statuses:  rapid.SampledFrom([][]Status{nil, {Closed}, {Open, OnScene}}).Draw(t, "statuses"),
		Districts: rapid.SampledFrom([][]string{nil, {"1"}}).Draw(t, "districts"),
		Only:      rapid.SampledFrom([][]string{nil, {}, {"E-1", "E-2", "E-5"}}).Draw(t, "only"),
		Except:    rapid.SampledFrom([][]string{nil, {"E-1", "E-3"}}).Draw(t, "except"),
		Pinned:    rapid.Ptr(rapid.Bool(), true).Draw(t, "pinned"),
		Limit:     rapid.IntRange(1, 3).Draw(t, "limit"),
		Taken:     rapid.Bool().Draw(t, "taken"),
	}
	var got, want []Incident
	for _, in := range r.All() {
		in.District = homeOf(in.Events[0])
		for _, event := range in.Events {
			if found, _ := book.Find(s, event); !reflect.DeepEqual(found, in) {
				t.Fatalf("%s is in %+v, want %+v", event, found, in)
			}
		}
		if allows(q.Statuses, in.Status) && allows(q.Districts, in.District) && allows(q.Only, in.ID) &&
			!slices.Contains(q.Except, in.ID) && (q.Pinned == nil || *q.Pinned == in.Pinned) && (!q.Taken || in.Status != Open || in.Owner != "") {
			want = append(want, in)
		}
	}
	for more := true; more; more = q.After != (Cursor{}) {
		page := book.List(s, q)
		if got, q.After = append(got, page.Incidents...), page.Next; page.Total != len(want) {
			t.Fatalf("the total is %d, want %d", page.Total, len(want))
		}
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}

func allows[T comparable](list []T, v T) bool { return list == nil || slices.Contains(list, v) }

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

func TestAHistoryDoesNotGrowWhenEventsSplitFromEachOtherByTurns(t *testing.T) {
	both := []string{"E-1", "E-2"}
	r := Record{Sightings: map[string]Sighting{}, PresentID: func(string) string { return "E-1" }}
	for _, id := range both {
		r.Sightings[id] = Sighting{}.And(1, endOf(1), 6)
	}
	r.Handlings = []Handling{{Events: both[:1], Owner: new("Engine 4"), At: endOf(2)}}
	var lengths []int
	for turn := range int64(8) {
		r.Changes = append(r.Changes,
			announced(ranking.Change{Epoch: 10 + 2*turn, Type: ranking.Split, From: both[:1], To: both}),
			announced(ranking.Change{Epoch: 11 + 2*turn, Type: ranking.Split, From: both[1:], To: both}))
		lengths = append(lengths, len(r.All()[0].History))
	}
	if len(slices.Compact(slices.Clone(lengths))) > 1 || r.All()[0].Owner != "Engine 4" {
		t.Errorf("its lengths are %v, and the owner is %q", lengths, r.All()[0].Owner)
	}
}
