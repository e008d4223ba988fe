package step

import (
	"cmp"
	"slices"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
	"crest/internal/step/learn"
)

// Reshaped holds the latest merges and splits of ranked events, for the closings of commanders who had not seen them.
type Reshaped struct {
	Changes []learn.Reshaping `json:"changes,omitempty"`
	// ReadBy gives the epoch of each of those the vocabularies that reports were read by until then.
	ReadBy map[int64]Readers `json:"read_by,omitempty"`
}

// Readers says which vocabulary each cloudlet read by: All, but for those in Behind.
type Readers struct {
	All    string            `json:"all"`
	Behind map[string]string `json:"behind,omitempty"`
}

// Of returns a cloudlet's.
func (r Readers) Of(producer string) string { return cmp.Or(r.Behind[producer], r.All) }

// An announced change is kept for reshapedEpochs, and for at least reshapedFor.
const reshapedEpochs, reshapedFor = 2, time.Minute

// ReshapedKeptFrom returns the oldest epoch whose announced changes the steps of an epoch keep.
func ReshapedKeptFrom(epoch int64, length time.Duration) int64 {
	return epoch - max(reshapedEpochs, int64(reshapedFor/length))
}

// reshaped returns the next State.Reshaped, given a step's changes and the catalog that they start from.
// Those that have a Seq are announced, and may include some that a Learn has noted.
func (r *run) reshaped(changes []ranking.Change, before *catalog.Catalog) (next Reshaped) {
	oldest := ReshapedKeptFrom(r.Epoch, r.Rules.Settings.Epoch())
	for _, c := range r.State.Reshaped.Changes {
		if c.Change == 0 || c.Told >= oldest {
			next.Changes = append(next.Changes, c)
		}
	}
	for _, c := range changes {
		if c.Ruling == 0 && (c.Type == ranking.Merge || c.Type == ranking.Split) {
			next.note(learn.Reshaping{Change: c.Seq, Told: c.Epoch, Epoch: r.Epoch, From: idsOf(c.From), To: idsOf(c.To)}, before)
		}
	}
	for _, c := range next.Changes {
		readers, known := r.State.Reshaped.ReadBy[c.Epoch]
		if !known {
			readers = Readers{cmp.Or(r.State.ReadBy, r.vocabulary), r.State.Behind}
		}
		if next.ReadBy == nil {
			next.ReadBy = map[int64]Readers{}
		}
		next.ReadBy[c.Epoch] = readers
	}
	return next
}

// shownBefore returns the catalog of the ranking before a Rank's epoch, which is empty if there is none.
func (r *run) shownBefore() *catalog.Catalog {
	if r.Before == nil {
		return &catalog.Catalog{}
	}
	return r.Before.Catalog
}

// note adds a change, unless no ranking had shown any of its events. One that it has already gets its Seq.
func (all *Reshaped) note(c learn.Reshaping, before *catalog.Catalog) {
	isSame := func(old learn.Reshaping) bool {
		return old.Change == 0 && slices.Equal(old.From, c.From) && slices.Equal(old.To, c.To)
	}
	if i := slices.IndexFunc(all.Changes, isSame); i >= 0 {
		all.Changes[i].Change, all.Changes[i].Told = c.Change, c.Told
		return
	}
	overlay, named := before.Overlay(), slices.Concat(c.From, c.To)
	for _, e := range before.Events {
		if slices.Contains(named, overlay.Shown(e.ID)) {
			c.Former = append(c.Former, e)
		}
	}
	if slices.ContainsFunc(c.Former, func(e catalog.Event) bool { return e.Published }) {
		all.Changes = append(all.Changes, c)
	}
}

func idsOf(names []string) (ids []catalog.ID) {
	for _, name := range names {
		id, _ := catalog.ParseID(name) // A step wrote it.
		ids = append(ids, id)
	}
	return ids
}
