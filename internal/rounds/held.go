package rounds

import (
	"fmt"
	"slices"
	"sync"

	"crest/internal/base/contain"
	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/model/rules"
	"crest/internal/rounds/message"
	"crest/internal/step/feature"
)

// Sets are a cloudlet's frames and schemes, which are worth keeping over a restart.
type Sets struct {
	Frames, Schemes [message.Slots]entries.Set
	// Committed is the newest scheme that is known to be in the ledger. Any other may have IDs that the hubs went on to give to other events.
	Committed entries.Set
}

// committedSet is Sets.Committed, with the epoch of the question or the note that last named it.
type committedSet struct {
	heldSet
	epoch int64
}

// follow takes the scheme of a task or a note that is not tentative, and reports whether it is news.
func (c *committedSet) follow(t *Task) bool {
	isNews := c.digest != t.Under.Digest
	*c = committedSet{heldSet{t.Under.Entries, t.Under.Digest}, t.Epoch}
	return isNews
}

// Vocabulary is one that a cloudlet holds, under the hubs' name for it.
type Vocabulary struct {
	Version string
	shared  *rules.Vocabulary
	unruled func() entries.Digest
}

func newVocabulary(version string, shared *rules.Vocabulary) *Vocabulary {
	return &Vocabulary{version, shared, sync.OnceValue(func() entries.Digest { return unruledDigest(shared) })}
}

// ParseVocabulary reads the entries of a vocabulary.
func ParseVocabulary(version string, set entries.Set) (*Vocabulary, error) {
	r, err := rules.FromEntries(set)
	if err != nil {
		return nil, err
	}
	return newVocabulary(version, r.Vocabulary()), nil
}

// Compact returns the vocabulary of r in the form in which one arrives, which takes
// a fraction of the memory once r is dropped.
func Compact(r *rules.Rules) (*Vocabulary, error) {
	v := r.Vocabulary()
	defer v.Forget()
	return ParseVocabulary(v.Version, v.Entries())
}

// Entries is the reverse of ParseVocabulary.
func (v *Vocabulary) Entries() entries.Set { return v.shared.Entries() }

// With returns rules that have this vocabulary, and the sites and mutes of a frame.
func (v *Vocabulary) With(frame *rules.Rules) *rules.Rules {
	r := *v.shared.Rules()
	r.Sites, r.Rulings = frame.Sites, slices.Concat(r.Rulings, frame.Rulings)
	return &r
}

type heldSet struct {
	set    entries.Set
	digest entries.Digest
}

// slots are a cloudlet's side of a shelf.
type slots [message.Slots]heldSet

func slotsOf(sets [message.Slots]entries.Set) (s slots) {
	for i, set := range sets {
		if set != nil {
			s[i] = heldSet{set, set.Digest()}
		}
	}
	return s
}

func (s *slots) place(p message.Placed, library *Library) (heldSet, error) {
	if p.Update != nil {
		updated, err := library.apply(p.Update, s[p.From])
		if err != nil {
			return heldSet{}, err
		}
		s[p.Slot] = updated
	}
	return s[p.Slot], nil
}

// Download is a vocabulary whose last parcel has come.
type Download struct {
	// Beside is the version of the vocabulary that stays, if any.
	Beside  string
	version string
	from    *rules.Vocabulary
	slot    int
	packed  []byte
}

// receiveParcel returns a Download after the last one.
func (r *Responder) receiveParcel(p *message.Parcel) (*Download, error) {
	have := &r.partial
	if p.Offset == 0 {
		*have = message.Parcel{Version: p.Version, From: p.From, Whole: p.Whole, Unruled: p.Unruled}
	}
	start := r.vocabularies[p.From]
	if p.OfSetUp {
		start = r.setUp
	}
	if p.Version != have.Version || p.From != have.From || p.Offset != len(have.Data) ||
		p.Offset+len(p.Data) > message.MaxVocabularyBytes || !p.Whole && start == nil {
		*have = message.Parcel{}
		return nil, wire.ErrMalformed
	}
	if have.Data = append(have.Data, p.Data...); !p.Last {
		return nil, nil
	}
	d := &Download{version: p.Version, slot: 1 - p.From, packed: have.Data}
	if stays := r.vocabularies[p.From]; stays != nil {
		d.Beside = stays.Version
	}
	if !p.Whole {
		d.from = start.shared
	}
	if !p.Whole && p.Unruled {
		d.from = d.from.Unruled()
	}
	*have, r.vocabularies[d.slot] = message.Parcel{}, nil
	return d, nil
}

// Build unpacks and indexes the vocabulary. It may take seconds, and may run beside
// any method of the Responder. After an error the link must be closed.
func (d *Download) Build() (v *Vocabulary, err error) {
	err = contain.Run(func() (err error) {
		v, err = d.build()
		return err
	})
	return v, err
}

func (d *Download) build() (*Vocabulary, error) {
	var held entries.Set
	if d.from != nil {
		held = d.from.Entries()
	}
	set, err := message.UnpackVocabulary(held, d.packed)
	if err != nil {
		return nil, fmt.Errorf("new rules: %w", err)
	}
	v, err := ParseVocabulary(d.version, set)
	if err == nil {
		feature.ExtractorOf(v.shared)
	}
	return v, err
}

// Install takes what a Download of the current link has built, and returns the receipt to send.
func (r *Responder) Install(d *Download, v *Vocabulary) []byte {
	r.vocabularies[d.slot], r.askedIn[d.slot] = v, 0
	return message.Receipt()
}

// restOther notes a question by the vocabulary in one slot, and frees the indexes of the other once no
// question has used it for some epochs. They are two thirds of a large gazetteer's memory. A late
// revision may need them again, and then waits for them, as it does after a restart.
func (r *Responder) restOther(slot int, epoch int64) {
	const idleEpochs = 3
	r.askedIn[slot] = max(epoch, r.askedIn[0], r.askedIn[1])
	old, last := r.vocabularies[1-slot], r.askedIn[1-slot]
	if old == nil || last == 0 || epoch < last+idleEpochs || old.shared.Unruled() == r.vocabularies[slot].shared.Unruled() {
		return
	}
	old.shared.Rest()
	r.askedIn[1-slot], r.readers[1] = 0, keptReader{}
}
