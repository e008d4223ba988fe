package api

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// A region's ranking has a megabyte, and takes tens of milliseconds to read. A history, a briefing or the list of late events
// draws on hundreds of them, but only on their numbers. So those are kept as synopses, and prepared while any board is open.

const (
	// preparedEpochs covers a briefing's twelve hours of five-minute epochs.
	preparedEpochs = 150
	// A synopsis that was prepared is dropped after so many epochs, and read again if it is asked for.
	synopsisLife = longestHistory
)

// synopsis has the numbers of one revision of a ranking.
type synopsis struct {
	ledger.Published
	endsAt time.Time
	// rows are by rising ID.
	rows []synopsisRow
	// cuts goes by the numbers of cloudlets' IDs. It has 1 more than the cut of each that is counted, and else 0.
	cuts []uint64
	// firstChange and lastChange are the Seqs of its announcements.
	firstChange, lastChange uint64
}

type synopsisRow struct {
	id               catalog.ID
	score, reporters uint64
	// rank is in the region's ranking and localRank in its district's, or 0. district and kind are numbers of names.
	rank, localRank, district, kind uint16
}

// numbering gives each name a small number, for good.
type numbering struct {
	mu      sync.Mutex
	names   []string
	numbers map[string]int
}

func (n *numbering) numberOf(name string) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	number, known := n.numbers[name]
	if !known {
		if n.numbers == nil {
			n.numbers = map[string]int{}
		}
		number, n.numbers[name], n.names = len(n.names), len(n.names), append(n.names, name)
	}
	return number
}

func (n *numbering) nameOf(number int) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.names[number]
}

func (s *server) newSynopsis(r *ranking.Ranking) *synopsis {
	o := &synopsis{Published: ledger.Published{Epoch: r.Epoch, Revision: r.Revision, Complete: r.Complete, At: r.PublishedAt}, endsAt: r.EndsAt}
	places := map[string]int{}
	rowOf := func(e *ranking.Event) *synopsisRow {
		if _, known := places[e.ID]; !known {
			id, _ := catalog.ParseID(e.ID) // the ledger gave it
			places[e.ID], o.rows = len(o.rows), append(o.rows, synopsisRow{id: id, score: e.Score, reporters: e.Reporters, kind: uint16(s.labels.numberOf(e.Kind))})
		}
		return &o.rows[places[e.ID]]
	}
	for i := range r.Events {
		rowOf(&r.Events[i]).rank = uint16(i + 1)
	}
	for _, d := range r.Districts {
		for i := range d.Events {
			row := rowOf(&d.Events[i])
			row.localRank, row.district = uint16(i+1), uint16(s.labels.numberOf(d.ID))
		}
	}
	o.rows = slices.Clone(o.rows) // without spare room
	slices.SortFunc(o.rows, func(a, b synopsisRow) int { return cmp.Compare(a.id, b.id) })
	for _, p := range r.Producers {
		n := s.cloudletIDs.numberOf(p.ID)
		o.cuts = append(o.cuts, make([]uint64, max(n+1-len(o.cuts), 0))...)
		o.cuts[n] = p.Cut + 1
	}
	if len(r.Changes) > 0 {
		o.firstChange, o.lastChange = r.Changes[0].Seq, r.Changes[len(r.Changes)-1].Seq
	}
	return o
}

// find returns nil unless the region or a district ranks the event.
func (o *synopsis) find(event string) *synopsisRow {
	id, _ := catalog.ParseID(event) // no event has the ID 0
	if at, found := slices.BinarySearchFunc(o.rows, id, func(row synopsisRow, id catalog.ID) int { return cmp.Compare(row.id, id) }); found {
		return &o.rows[at]
	}
	return nil
}

// cutsOf gives the cut of each cloudlet that a ranking counts.
func (s *server) cutsOf(o *synopsis) map[string]uint64 {
	cuts := make(map[string]uint64, len(o.cuts))
	for n, cut := range o.cuts {
		if cut > 0 {
			cuts[s.cloudletIDs.nameOf(n)] = cut - 1
		}
	}
	return cuts
}

func (s *server) synopsisOf(epoch int64, revision int) (*synopsis, error) {
	key := revisionKey{epoch, revision}
	if kept, ok := s.synopses.Get(key); ok {
		return kept, nil
	}
	r, err := s.glanceAt(key)
	if err != nil {
		return nil, err
	}
	o := s.newSynopsis(r)
	s.synopses.Add(key, o)
	return o, nil
}

// newestSynopsisOf returns ledger.ErrNotFound for an epoch that has no ranking.
func (s *server) newestSynopsisOf(epoch int64) (*synopsis, error) {
	return s.synopsisOf(epoch, s.newestRevisionOf(epoch))
}

// lastSynopsisOf is that of Ledger.LastRanking.
func (s *server) lastSynopsisOf(event string) (*synopsis, error) {
	last, _ := s.Ledger.LastPublished(event) // No ranking has revision 0.
	return s.synopsisOf(last.Epoch, last.Revision)
}

// prepareSynopses reads the latest epochs in order, which spares the ledger most of its deltas, and looks for idle sites in them.
func (s *server) prepareSynopses(ctx context.Context) {
	var prepared uint64
	for {
		changed := s.Ledger.Changed()
		if step, _, _ := s.Ledger.Head(); step != prepared && s.Ledger.Latest() != nil {
			prepared = step
			for _, p := range s.Ledger.Epochs(s.Ledger.Latest().Epoch - preparedEpochs) {
				if ctx.Err() != nil {
					return
				}
				if o, err := s.synopsisOf(p.Epoch, p.Revision); err == nil { // Whoever asks for that ranking is told of the error.
					s.idle.take(o, s.cutsOf)
				}
			}
			s.idle.publish(s.Ledger.FirstRules().Settings)
			old := s.Ledger.Latest().Epoch - synopsisLife
			for _, revision := range s.Ledger.Revisions(old) {
				s.synopses.Remove(revisionKey{old, revision})
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}
