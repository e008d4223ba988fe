package gallery

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/photo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// catchUpWait is how long a hub waits for the bytes of a preview that another has just listed.
// It does not wait for an unlisted one, since the API looks again once it is level with the leader.
const catchUpWait = time.Second

// Sample is the text and the place of a report, who sent it, and when. All but Text may be unknown.
type Sample struct {
	Text     string    `json:"text"`
	Cloudlet string    `json:"cloudlet,omitempty"`
	Reporter string    `json:"reporter,omitempty"`
	Received time.Time `json:"received,omitzero"`
	// Contact has the words of the report's contact that it repeats. They serve only to redact Text.
	Contact string `json:"-"`
}

// Photos is PhotosIn for the last ranking that lists an event.
func (g *Gallery) Photos(event uint64) []string {
	last, err := g.ledger.LastRanking(catalog.ID(event).String())
	if err != nil {
		return nil
	}
	return g.PhotosIn(last, event)
}

// PhotosIn gives the IDs of an event's previews in a ranking, in the order that
// they arrived. Hidden ones are among them.
func (g *Gallery) PhotosIn(r *ranking.Ranking, event uint64) (ids []string) {
	g.lookAt(r, r.District, false)
	m, err := g.members(r)
	if err != nil {
		return nil
	}
	for _, item := range g.firstPhotos(m.Photos(event)) {
		if g.whole(item) && g.mayShow(m, event, item) {
			ids = append(ids, item.Photo.ID.String())
		}
	}
	return ids
}

// mayShow holds an item back until its cloudlet has said that the ranking counts its report:
// in the ranking's own round, or else on the photo stream.
// What an earlier release fetched has no such word, and stays.
func (g *Gallery) mayShow(m members, event uint64, item *ledger.Item) bool {
	if item.Pinned() {
		return true
	}
	cut, doubts, setting := m.Cuts(item.Cloudlet).Cut, m.Doubts(item.Cloudlet), m.Setting(item.Cloudlet, event)
	said := g.ledger.Said(item, cut, setting.Rulings)
	if said.Cut != 0 {
		return !said.Withdrawn && (said.Cut == cut || doubts.Spare(item.Seq, said.Cut))
	}
	_, isForward := feature.Forward(item.Content.Text)
	countedWhenSaved := !isForward && !setting.Closed
	return item.CountsAt == 0 && !said.Before || countedWhenSaved && doubts.Spare(item.Seq, item.Seq)
}

// unconfirmed gives those of an event's items that their cloudlets are to be asked about.
func (g *Gallery) unconfirmed(m members, event uint64, items []*ledger.Item) (open []unconfirmed) {
	for _, item := range items {
		if item.Pinned() {
			continue
		}
		cut, rulings := m.Cuts(item.Cloudlet).Cut, m.Setting(item.Cloudlet, event).Rulings
		said := g.ledger.Said(item, cut, rulings)
		if settled := said.Cut == cut || said.After && g.mayShow(m, event, item); !settled {
			open = append(open, unconfirmed{item, rulings})
		}
	}
	return open
}

// firstPhotos chooses the first that were recorded, so that a published ranking
// only gains photos. One that has been hidden or muted leaves its place to another for good,
// and so does one that looks like it.
func (g *Gallery) firstPhotos(items []*ledger.Item) (chosen []*ledger.Item) {
	places := photo.PerEvent
	hidden, everHidden := g.hiddenShots()
	for _, item := range items {
		same := func(other *ledger.Item) bool { return other.Photo.ID == item.Photo.ID }
		if places == 0 || g.muted(item) || slices.ContainsFunc(chosen, same) {
			continue
		}
		if item.Photo.Among(hidden) == photo.Alike {
			continue
		}
		if chosen = append(chosen, item); item.Photo.Among(everHidden) == photo.Different && !g.sentBy(item, g.muteList().ever) {
			places--
		}
	}
	return chosen
}

// hiddenShots gives those of the photos that are hidden, and of all that have been.
func (g *Gallery) hiddenShots() (now, ever []photo.Shot) {
	for _, h := range g.ledger.Hidings() {
		shot, known := g.shotOf(h.Photo)
		if known {
			ever = append(ever, shot)
		}
		if known && g.ledger.Hidden(h.Photo) {
			now = append(now, shot)
		}
	}
	return now, ever
}

// shotOf gives a hidden photo's looks, which outlast its items, as after a restore.
func (g *Gallery) shotOf(photoID string) (_ photo.Shot, known bool) {
	var id photo.ID
	if id.UnmarshalText([]byte(photoID)) != nil {
		return photo.Shot{}, false
	}
	if items := g.ledger.ItemsOf(id); len(items) > 0 {
		return items[0].Photo.Shot, true
	}
	return g.ledger.HiddenShot(id)
}

// Samples is SamplesIn for the last ranking that lists an event.
func (g *Gallery) Samples(event uint64) []Sample {
	last, err := g.ledger.LastRanking(catalog.ID(event).String())
	if err != nil {
		return nil
	}
	return g.SamplesIn(last, event)
}

// SamplesIn gives the newest different texts that a ranking counts for an event, as far as this hub holds them. It has those of the event's district fetched.
func (g *Gallery) SamplesIn(r *ranking.Ranking, event uint64) []Sample {
	samples := g.samplesIn(r, event)
	if isSettled := len(samples) > 0 && r.Epoch < cmp.Or(g.ledger.Latest(), r).Epoch; !isSettled {
		_, district := r.Find(catalog.ID(event).String())
		g.lookAt(r, cmp.Or(r.District, district), true)
	}
	return samples
}

func (g *Gallery) samplesIn(r *ranking.Ranking, event uint64) (samples []Sample) {
	m, err := g.members(r)
	if err != nil {
		return nil
	}
	texts := slices.DeleteFunc(m.Texts(event), func(item *ledger.Item) bool { return !g.mayShow(m, event, item) })
	for _, item := range g.newestTexts(texts) {
		samples = append(samples, Sample{photo.OneLine(item.Content.Typed()), item.Cloudlet, item.Content.Reporter, item.Received, item.Content.Contact})
	}
	return samples
}

func (g *Gallery) newestTexts(items []*ledger.Item) (chosen []*ledger.Item) {
	slices.SortStableFunc(items, func(a, b *ledger.Item) int { return b.Received.Compare(a.Received) })
	seen := map[string]bool{"": true}
	for _, item := range items {
		if len(chosen) == photo.PerEvent {
			break
		}
		if wording := photo.Wording(item.Content.Typed()); !seen[wording] && !g.muted(item) {
			chosen, seen[wording] = append(chosen, item), true
		}
	}
	return chosen
}

// mutes are the reporters whom a version of the rules mutes.
type mutes struct {
	rules     *rules.Rules
	reporters []string // sorted
	// ever also holds those whose mute was undone.
	ever []string
}

// muted reports whether an item's sender is muted now, whatever a ranking's own rules say.
func (g *Gallery) muted(item *ledger.Item) bool { return g.sentBy(item, g.muteList().reporters) }

// sentBy reports whether an item's sender is in a sorted list.
func (g *Gallery) sentBy(item *ledger.Item, reporters []string) bool {
	if item.Pinned() && item.Photo != nil {
		// Its sender is known once its report has been fetched.
		fetched := slices.DeleteFunc(slices.Clone(g.ledger.ItemsOf(item.Photo.ID)), (*ledger.Item).Pinned)
		return len(fetched) > 0 && !slices.ContainsFunc(fetched, func(other *ledger.Item) bool { return !g.sentBy(other, reporters) })
	}
	_, listed := slices.BinarySearch(reporters, item.Content.Reporter)
	return listed
}

func (g *Gallery) muteList() *mutes {
	newest, _ := g.ledger.NewestRules()
	m := g.mutes.Load()
	if m == nil || m.rules != newest {
		m = &mutes{rules: newest, reporters: newest.Muted()}
		for _, r := range newest.Rulings {
			if r.Action == rules.Mute {
				m.ever = append(m.ever, r.Reporter)
			}
		}
		slices.Sort(m.ever)
		g.mutes.Store(m)
	}
	return m
}

func (g *Gallery) whole(item *ledger.Item) bool {
	return g.files.size(item.Photo.ID) == item.Photo.Size
}

// source returns the newest item of a preview whose sender is not muted, or nil.
func (g *Gallery) source(id photo.ID) *ledger.Item {
	for _, item := range slices.Backward(g.ledger.ItemsOf(id)) {
		if !g.muted(item) {
			return item
		}
	}
	return nil
}

// holdersOf returns the items of a preview whose cloudlets may still send its original, newest first.
func (g *Gallery) holdersOf(id photo.ID) (items []*ledger.Item) {
	for _, item := range slices.Backward(g.ledger.ItemsOf(id)) {
		member, _ := g.ledger.Member(item.Cloudlet)
		if member.Retired == nil && !member.Revoked && item.Cloudlet != "" && !g.muted(item) {
			items = append(items, item)
		}
	}
	return items
}

// find returns an item of a preview that the ledger has, whether or not its bytes are here, or ErrNotFound.
func (g *Gallery) find(photoID string) (*ledger.Item, error) {
	return g.await(photoID, func(*ledger.Item) bool { return true })
}

func (g *Gallery) await(photoID string, ready func(*ledger.Item) bool) (*ledger.Item, error) {
	var id photo.ID
	if id.UnmarshalText([]byte(photoID)) != nil {
		return nil, ErrNotFound
	}
	for deadline := time.Now().Add(catchUpWait); ; {
		item := g.source(id)
		if item != nil && ready(item) {
			return item, nil
		}
		if item == nil && len(g.ledger.ItemsOf(id)) > 0 {
			return nil, ErrMuted
		}
		if item == nil || !g.shared || time.Now().After(deadline) || !sleep.For(g.ctx, catchUpWait/50) {
			return nil, ErrNotFound
		}
	}
}

// Preview gives the preview with an ID, or ErrNotFound.
func (g *Gallery) Preview(id string) (data []byte, contentType string, err error) {
	item, err := g.await(id, g.whole)
	if err != nil {
		return nil, "", err
	}
	if data, err = g.files.read(item.Photo.ID); errors.Is(err, photo.ErrBadPreview) {
		err = ErrNotFound
	}
	return data, photo.ContentType, err
}
