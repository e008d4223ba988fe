package gallery

import (
	"slices"
	"time"

	"crest/internal/base/entries"
	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/photo"
)

// counted is the ranking that a search is for. members is nil until there is one.
type counted struct {
	epoch   int64
	scheme  entries.Digest
	members members
}

func (c *counted) cuts(cloudlet string) (cuts ranking.Cuts) {
	if c.members != nil {
		cuts = c.members.Cuts(cloudlet)
	}
	return cuts
}

// showing is what an event shows in a ranking, hidden photos left out.
// lasting are the photos that it can still show in the next.
// unconfirmed are held back until their cloudlets say that the ranking counts them.
type showing struct {
	photos, lasting, texts []*ledger.Item
	unconfirmed            []unconfirmed
}

// unconfirmed is an item, and the ledger.Setting.Rulings that its cloudlet's answer will hold under.
type unconfirmed struct {
	*ledger.Item
	rulings uint64
}

// search looks for the photos and texts that an event lacks.
type search struct {
	event uint64
	*counted
	shown showing
	// current is true while the event is in the newest ranking, and late if it was announced as late.
	current, late bool
	// photosOnly means that nobody reads its texts.
	photosOnly bool
	since      time.Time
	holders    []*holder // heaviest first

	// In this epoch it has fetched these previews, had so many new ones described,
	// and found these photos absent.
	fetched   []*ledger.Item
	described int
	absent    map[photoKey]bool
	// lacking means that the last pass found too few photos for the search's ranking.
	lacking bool

	photoVisits, textVisits map[*holder]*visit
	// In this epoch, so many holders were asked for photos and for texts, and so many texts came.
	photosAsked, textsAsked, textsGained int
	// asked holds the unconfirmed reports whose cloudlets have been asked about the search's ranking.
	asked map[reportKey]bool
	// uncounted are the holders that need the ranking's basis to answer.
	uncounted map[*holder]bool
	// awaited counts the answers that the last wave waits for, and waveAt is its time.
	awaited int
	waveAt  time.Time
	// idleUntil spares a fruitless look through all holders in every pass.
	idleUntil time.Time
	// asleepUntil spares a fruitless look through all offers.
	asleepUntil time.Time
}

type photoKey struct {
	holder *holder
	digest uint32
}

func (o offer) key() photoKey { return photoKey{o.holder, o.Digest} }

type reportKey struct {
	cloudlet string
	seq      uint64
}

// visit is the last question about an event to one holder.
type visit struct {
	*counted
	open bool
	// again means that the holder needs the ranking's basis.
	again  bool
	photos []photo.Original
}

func newSearch(event uint64) *search {
	return &search{event: event, absent: map[photoKey]bool{}, photoVisits: map[*holder]*visit{}, textVisits: map[*holder]*visit{},
		asked: map[reportKey]bool{}, uncounted: map[*holder]bool{}}
}

// update takes in what the ledger shows. If that is less, the search starts afresh.
func (s *search) update(now time.Time, shown showing) {
	if len(shown.photos) < len(s.shown.photos) {
		s.since, s.idleUntil = now, time.Time{}
	}
	if len(shown.texts) < len(s.shown.texts) {
		s.textsAsked, s.textsGained, s.idleUntil = 0, 0, time.Time{}
		clear(s.textVisits)
	}
	if !slices.Equal(shown.photos, s.shown.photos) || !slices.Equal(shown.lasting, s.shown.lasting) {
		s.asleepUntil = time.Time{}
	}
	s.shown = shown
}

// newEpoch renews the limits that hold for one epoch.
func (s *search) newEpoch(now time.Time, batch batch) {
	s.fetched = slices.DeleteFunc(s.fetched, func(item *ledger.Item) bool { return !slices.Contains(batch, item) })
	s.since, s.described, s.photosAsked, s.textsAsked, s.textsGained = now, 0, 0, 0, 0
	s.awaited, s.waveAt = 0, time.Time{} // a wave about the last ranking holds up none about this one
	s.idleUntil, s.asleepUntil = time.Time{}, time.Time{}
	clear(s.absent)
	clear(s.uncounted)
	clear(s.asked)
}

// due tells whether asking a holder again could bring anything new.
func (s *search) due(v *visit, h *holder) bool {
	return v == nil || v.again || v.scheme != s.scheme || v.cuts(h.id).Cut != s.cuts(h.id).Cut
}

// lists tells whether a holder's stock has all that it could say of the event's photos.
func (s *search) lists(h *holder) bool {
	return h.scheme != 0 && h.scheme == s.scheme && h.through == s.cuts(h.id).Cut
}

// searchedOut tells whether every holder that could answer has had its say about photos.
func (s *search) searchedOut() bool {
	return !slices.ContainsFunc(s.holders, func(h *holder) bool {
		v := s.photoVisits[h]
		return h.stocked && !s.lists(h) && (s.due(v, h) || v.open)
	})
}
