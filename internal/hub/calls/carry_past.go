package calls

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"crest/internal/base/wire"
	"crest/internal/hub/access"
	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/model/scene"
)

// An operation knows two things of the calls that earlier ones have left behind: which IDs they had, and which messages were closed.
// Both are numbers in some series, so each is one bit in a word with a hashed name. That shows nothing which a purge must delete.

// pastBit is one such bit.
type pastBit struct{ word, mask uint64 }

func bitOf(number uint64, series ...string) pastBit {
	return pastBit{hashOf(append(series, strconv.FormatUint(number/64, 36))...), 1 << (number % 64)}
}

func closedBit(origin report.OriginID) pastBit {
	return bitOf(origin.Counter, "closed", origin.Producer, strconv.FormatUint(origin.Boot, 36))
}

// idBit is zero for an ID with a suffix, which only its own message can get.
func idBit(id string) pastBit {
	cut := strings.LastIndexByte(id, '-')
	seq, err := strconv.ParseUint(id[cut+1:], 10, 64)
	if err != nil {
		return pastBit{}
	}
	return bitOf(seq, "id", id[:cut+1])
}

func (x index) hasPast(bit pastBit) bool {
	var mask uint64
	x.load(key(pastTable, bit.word), func(c coder) { numbers(c, &mask) })
	return mask&bit.mask != 0
}

// past has the masks by their words.
type past map[uint64]uint64

func (x index) past() past {
	all := past{}
	for stored := range x.scan(key(pastTable), nil, false) {
		var mask uint64
		decode(stored.Value(), func(c coder) { numbers(c, &mask) })
		all[lastNumber(stored.Key())] = mask
	}
	return all
}

func (p past) set(bit pastBit, isSet bool) {
	if p[bit.word] &^= bit.mask; isSet {
		p[bit.word] |= bit.mask
	}
	if p[bit.word] == 0 {
		delete(p, bit.word)
	}
}

// note takes a message of the operation that ends.
func (p past) note(m *message, isClosed bool) {
	for _, borne := range m.Bears {
		p.set(idBit(borne.ID), true)
	}
	for _, origin := range originsOf(&m.Call) {
		if !origin.IsZero() {
			p.set(closedBit(origin), isClosed)
		}
	}
}

// originsOf returns those of the reports that a message is known to stand for.
func originsOf(c *call.Call) []report.OriginID {
	return slices.Concat([]report.OriginID{c.Origin}, c.Named, c.Nameless)
}

func (p past) encode() (w wire.Writer) {
	for _, word := range slices.Sorted(maps.Keys(p)) {
		w.Fixed64(word)
		w.Uint(p[word])
	}
	return w
}

func (s *sorter) takePast(encoded []byte) {
	for r := wire.NewReader(encoded); r.More(); {
		word, mask := r.Fixed64(), r.Uint()
		s.store(key(pastTable, word), func(c coder) { numbers(c, &mask) })
	}
}

// wasAnothersID reports whether an earlier operation has given an ID to another message, as one of a disk that has been lost since.
func (s *sorter) wasAnothersID(id string, m *message) bool {
	isFromADrill := m.Quoted && m.Received.Before(s.head.Restored)
	return s.hasPast(idBit(id)) && !isFromADrill && !s.hasPast(closedBit(m.Origin))
}

// keepClosed closes a new message that an ended operation has closed: a copy that was carried by hand or by a cut-off node, a file's row, or a word that leads up to a new call.
// It is not left out, since its sender may have added words that the hubs lack. Those reopen its row, as they would have then.
// Its own cloudlet sends a closed plea again only for the sake of such words.
func (s *sorter) keepClosed(m *message) {
	origins := originsOf(&m.Call)
	isNew := func(origin report.OriginID) bool { return !s.hasPast(closedBit(origin)) }
	isOwnPlea := m.Producer == m.Home() && !m.Quoted && m.Says == call.Danger
	if (isOwnPlea || len(origins) <= m.More || slices.ContainsFunc(origins, isNew)) && !s.isImportedAgain(m) {
		return
	}
	// One decision stands for all those of the ended operations. It is as late as they can be, since a word that comes hours after a closing gets no row.
	closing := max(milliOf(s.head.Restored), 1)
	if s.get(key(decisionsTable, closing)) == nil {
		act := access.Act{By: "crest", Note: "It was closed in an earlier operation.", At: s.head.Restored}
		s.putJSON(key(decisionsTable, closing), storedDecision{authored: authored{Act: act}})
	}
	for as := range call.Mentioned + 1 {
		m.Note(scene.Mark{Stamp: scene.Stamp{Order: closing, Key: closing}, As: as, State: call.Closed})
	}
}
