package outage

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"crest/internal/lab/picture"
	"crest/internal/model/ranking"
)

type eventPage struct {
	Texts  []string
	Photos []ranking.Photo
}

// wantOwn requires that each photo is from a report of one of the scenes.
func (r *rig) wantOwn(where string, photos []ranking.Photo, scenes []scene) {
	r.Helper()
	for _, photo := range photos {
		var preview []byte
		r.until("the hub serves "+photo.URL, func() bool {
			status, body := r.request(http.MethodGet, photo.URL, "")
			preview = body
			return status == http.StatusOK
		})
		number, _, err := picture.Read(preview)
		if r.must(err); !slices.Contains(scenes, r.sent[number]) {
			r.Fatalf("%s shows a photo of %q", where, r.sent[number].text)
		}
	}
}

// wantShown waits for an event to have a photo and a text, and requires that it has only those of the scenes.
func (r *rig) wantShown(id string, scenes ...scene) (page eventPage) {
	r.Helper()
	r.until(id+" has a photo and a text", func() bool {
		page = get[eventPage](r, "/v1/events/"+id)
		r.wantOwn(id, page.Photos, scenes)
		for _, text := range page.Texts {
			if !slices.ContainsFunc(scenes, func(s scene) bool { return strings.Contains(text, s.text) }) {
				r.Fatalf("%s shows the text %q", id, text)
			}
		}
		return len(page.Photos) > 0 && len(page.Texts) > 0
	})
	return page
}

// trio has 40, 20 and 10 reporters, so that an event's reporters tell which of the three it counts.
var trio = []scene{market, library, chapel}

func partsOf(e ranking.Event) (scenes []scene) {
	for i, s := range trio {
		if e.Reporters/10&(4>>i) != 0 {
			scenes = append(scenes, s)
		}
	}
	return scenes
}

func (r *rig) showTrio() (a, b, c string, fromEpoch int64) {
	r.Helper()
	for i, s := range trio {
		r.show(i, s, 40>>i)
	}
	p := r.wantGroups(40, 20, 10)
	return p.Events[0].ID, p.Events[1].ID, p.Events[2].ID, p.Epoch
}

// wantGroups requires events with so many reporters, each showing only its own.
func (r *rig) wantGroups(reporters ...uint64) published {
	r.Helper()
	p := r.settled()
	if !slices.EqualFunc(p.Events, reporters, func(e ranking.Event, n uint64) bool { return e.Reporters == n }) {
		r.Fatalf("got %v, want events of %v reporters", p, reporters)
	}
	for _, e := range p.Events {
		r.wantShown(e.ID, partsOf(e)...)
	}
	return p
}

func (r *rig) wantOwnPhotosSince(epoch int64) {
	r.Helper()
	for _, p := range r.history(epoch) {
		for _, e := range p.Events {
			r.wantOwn(fmt.Sprint(e.ID, " in ", p), e.Photos, partsOf(e))
		}
	}
}

func TestPhotosFollowTheirReportsThroughNestedMerges(t *testing.T) {
	t.Parallel()
	for name, innerFirst := range map[string]bool{"undone in order": true, "undone in reverse": false} {
		t.Run(name, func(t *testing.T) {
			r := start(t, plan{})
			a, b, c, from := r.showTrio()
			inner := r.rule("merge", b, c)
			r.wantGroups(40, 30)
			outer := r.rule("merge", a, b)
			r.wantGroups(70)
			if innerFirst {
				r.rule("undo", inner)
				r.wantGroups(60, 10)
				r.rule("undo", outer)
			} else {
				r.rule("undo", outer)
				r.wantGroups(40, 30)
				r.rule("undo", inner)
			}
			r.wantReporters(r.wantGroups(40, 20, 10), map[string]uint64{a: 40, b: 20, c: 10})
			r.wantOwnPhotosSince(from)
		})
	}
}

func TestPhotosFollowTheirReportsWhenTheLeaderDiesAtASplit(t *testing.T) {
	r := start(t, plan{hubs: 3})
	a, b, c, from := r.showTrio()
	merge := r.rule("merge", a, b)
	r.wantGroups(60, 10)
	leader := r.leader()
	r.hub = leader
	r.rule("undo", merge)
	r.await("the split appears", func(p published) bool { return len(p.Events) == 3 })
	r.kill(r.nodes.Hubs[leader])
	r.hub = (leader + 1) % 3
	r.wantGroups(40, 20, 10)
	r.rule("merge", a, c)
	r.wantGroups(50, 20)
	r.nodes.Hubs[leader].Revive()
	for r.hub = range r.nodes.Hubs {
		r.wantGroups(50, 20)
		r.wantOwnPhotosSince(from)
	}
}

func TestPhotosFollowTheirReportsThroughARestore(t *testing.T) {
	r := start(t, plan{})
	a, b, c, from := r.showTrio()
	first := r.rule("merge", b, c)
	r.wantGroups(40, 30)
	r.rule("undo", first)
	r.wantGroups(40, 20, 10)
	r.rule("merge", a, c)
	r.wantGroups(50, 20)
	r.backUp()()
	r.wantGroups(50, 20)
	r.wantOwnPhotosSince(from)
}

func TestARequestForAFullSizePhotoOutlastsItsHub(t *testing.T) {
	t.Parallel()
	for name, offset := range map[string]int{"the leader": 0, "a follower": 1} {
		t.Run(name, func(t *testing.T) {
			r := start(t, plan{hubs: 3})
			r.show(far, market, 10)
			id := r.ranked(market)[0]
			r.hub = (r.leader() + offset) % 3
			url := r.wantShown(id, market).Photos[0].URL + "/full"
			heal := cut(r, far)
			if status, body := r.request(http.MethodPost, url, "{}"); status != http.StatusAccepted {
				t.Fatalf("the request got %d: %s", status, body)
			}
			r.kill(r.nodes.Hubs[r.hub])
			r.hub = (r.hub + 1) % 3
			r.without(far)
			heal()
			r.until("the photo arrives", func() bool {
				status, body := r.request(http.MethodGet, url, "")
				if status == http.StatusNotFound || status == http.StatusBadGateway {
					t.Fatalf("another hub answers %d: %s", status, body)
				}
				number, fullSize, err := picture.Read(body)
				return err == nil && fullSize && number == 9
			})
		})
	}
}

func TestUndoingAMuteTakesNoPhotoAway(t *testing.T) {
	r := start(t, plan{})
	r.tell(near, market, 10)
	r.send(near, market, "pest", true)
	id := r.ranked(market)[0]
	r.wantShown(id, market)
	for range 3 {
		r.show(near, market, 1)
	}
	before := fmt.Sprint("/v1/rankings/", r.settled().Epoch)
	photos := func() []ranking.Photo { return get[published](r, before).at(market).Photos }
	mute := r.rule("mute", "pest")
	r.settled()
	r.until("three other photos show", func() bool { return len(photos()) == 3 })
	others := photos()
	r.rule("undo", mute)
	r.settled()
	if now := photos(); slices.ContainsFunc(others, func(p ranking.Photo) bool { return !slices.Contains(now, p) }) {
		t.Errorf("the photos %v became %v", others, now)
	}
}
