package gallery

import (
	"maps"
	"slices"
	"time"

	"crest/internal/base/entries"
	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/photo"
)

const (
	// maxOffersPerHolder bounds what one cloudlet can make the hub remember of an event.
	maxOffersPerHolder = 2 * photo.PerEvent
	// maxTried ends a search, for an epoch, whose photos keep turning out hidden or muted.
	maxTried = photo.MaxShots - photo.PerEvent
)

// counted is the ranking that a search is for. members is nil for a forecast.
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
type showing struct{ photos, lasting, texts []*ledger.Item }

type offer struct {
	photo.Offer
	holder *holder
}

// search looks for the photos and texts that an event lacks.
type search struct {
	event uint64
	*counted
	shown showing
	// current is true while the event is in the newest ranking, and late if it was announced as late.
	current, late bool
	// entrant is true of a forecast for an event that is not ranked yet.
	entrant bool
	since   time.Time
	holders []*holder // heaviest first

	offers []offer
	// tried are the previews that it has fetched or turned down in this epoch.
	tried                   []photo.Shot
	photoVisits, textVisits map[*holder]*visit
	// width is how many holders the next wave of questions about photos goes to, and firstWidth a first one.
	width, firstWidth int
	// In this epoch, so many holders were asked for texts and so many texts came.
	textsAsked, textsGained int
	// confirmed gives the cut at which each report was last known to count.
	confirmed map[reportKey]uint64
	// uncounted are the holders that need the ranking's basis to answer.
	uncounted map[*holder]bool
	// awaited counts the answers that the last wave waits for, and waveAt is its time.
	awaited int
	waveAt  time.Time
	// idleUntil spares a fruitless look through all holders in every pass.
	idleUntil time.Time

	// picks are the previews that the event has or will get, and timely those of
	// them that are expected soon enough. Each pass works them out afresh.
	picks, timely []photo.Shot
}

type reportKey struct {
	cloudlet string
	seq      uint64
}

// visit is the last question about an event to one holder.
type visit struct {
	*counted
	open bool
	// again means that the holder has more to say, and repeats counts the
	// questions that this has led to in the epoch.
	again   bool
	repeats int
}

func newSearch(now time.Time, event uint64, width int) *search {
	return &search{event: event, since: now, width: width, firstWidth: width, photoVisits: map[*holder]*visit{}, textVisits: map[*holder]*visit{},
		confirmed: map[reportKey]uint64{}, uncounted: map[*holder]bool{}}
}

// continueFrom makes a forecast look only for what a ranked event will lack, and among its holders too,
// of which a sample misses the light ones.
func (s *search) continueFrom(ranked *search) {
	for _, item := range ranked.shown.lasting {
		s.tried = append(s.tried, item.Photo.Shot)
	}
	s.holders = append(s.holders, slices.DeleteFunc(slices.Clone(ranked.holders), func(h *holder) bool { return slices.Contains(s.holders, h) })...)
	s.width = max(s.width, ranked.width)
}

// renewing tells whether the event has its photos, and looks only for those that take over when they fade.
func (s *search) renewing() bool { return s.current && len(s.shown.photos) >= photo.PerEvent }

// update takes in what the ledger shows. If that is less, what the holders passed over is wanted again.
func (s *search) update(now time.Time, shown showing) {
	if len(shown.photos) < len(s.shown.photos) || len(shown.lasting) < len(s.shown.lasting) {
		s.since, s.width = now, s.firstWidth
		clear(s.photoVisits)
	}
	if len(shown.texts) < len(s.shown.texts) {
		s.textsAsked, s.textsGained = 0, 0
		clear(s.textVisits)
	}
	s.shown, s.idleUntil = shown, time.Time{}
}

// newEpoch renews the limits that hold for one epoch.
func (s *search) newEpoch(batch batch) {
	s.tried, s.textsAsked, s.textsGained = s.uncommitted(batch), 0, 0
	s.awaited, s.waveAt = 0, time.Time{} // a wave about the last ranking holds up none about this one
	clear(s.uncounted)
	maps.DeleteFunc(s.confirmed, func(key reportKey, cut uint64) bool { return cut < s.cuts(key.cloudlet).Cut })
}

// uncommitted gives the previews that it fetched, and that the ledger has yet to judge.
func (s *search) uncommitted(batch batch) []photo.Shot {
	return slices.DeleteFunc(slices.Clone(s.tried), func(shot photo.Shot) bool {
		return !batch.holds(shot.ID)
	})
}

// have gives the previews that the event can count on.
func (s *search) have(batch batch) (shots []photo.Shot) {
	if s.members == nil {
		return slices.Clone(s.tried)
	}
	items := s.shown.photos
	if s.renewing() {
		items = s.shown.lasting
	}
	for _, item := range items {
		shots = append(shots, item.Photo.Shot)
	}
	return append(shots, s.uncommitted(batch)...)
}

// due tells whether asking a holder again could bring anything new.
func (s *search) due(v *visit, h *holder) bool {
	return v == nil || v.again && v.repeats < maxRepeats || v.scheme != s.scheme || v.cuts(h.id).Cut != s.cuts(h.id).Cut
}

// searchedOut tells whether every holder that could answer has had its say about photos.
func (s *search) searchedOut() bool {
	return !slices.ContainsFunc(s.holders, func(h *holder) bool {
		v := s.photoVisits[h]
		return h.stocked && (s.due(v, h) || v.open)
	})
}

// unconfirmed gives the shown reports of a cloudlet that a later one may have withdrawn.
func (s *search) unconfirmed(cloudlet string) (seqs []uint64) {
	for _, item := range slices.Concat(s.shown.photos, s.shown.texts) {
		if s.current && item.Cloudlet == cloudlet && s.confirmed[reportKey{cloudlet, item.Seq}] < s.cuts(cloudlet).Cut &&
			!item.Pinned() && !slices.Contains(seqs, item.Seq) && len(seqs) < photo.MaxShots {
			seqs = append(seqs, item.Seq)
		}
	}
	return seqs
}

func (s *search) addOffer(o offer) {
	count := 0
	for _, known := range s.offers {
		if known.holder != o.holder {
			continue
		}
		if count++; known.ID == o.ID || count == maxOffersPerHolder {
			return
		}
	}
	if o.Size > 0 && o.Among(s.tried) != photo.Same {
		s.offers = append(s.offers, o)
	}
}

func (s *search) wasOffered(id photo.ID) bool {
	return slices.ContainsFunc(s.offers, func(o offer) bool { return o.ID == id })
}

// try ends the offers of a preview, and keeps holders from making them again.
func (s *search) try(shot photo.Shot) {
	s.offers = slices.DeleteFunc(s.offers, func(o offer) bool { return o.ID == shot.ID })
	if shot.Among(s.tried) != photo.Same {
		s.tried = append(s.tried, shot)
	}
}
