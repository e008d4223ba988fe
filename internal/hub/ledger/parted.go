package ledger

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cockroachdb/pebble/v2/vfs"

	"crest/internal/base/durable"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// Move takes a closed ledger out of its folder, durably. It does nothing if there is none.
// Its volumes stay there too, since the next ledger will list most of them.
func Move(from, to string) error {
	if err := durable.MakeDir(to); err != nil {
		return err
	}
	if err := linkAll(filepath.Join(from, SealedDir), filepath.Join(to, SealedDir)); err != nil {
		return err
	}
	if err := os.Rename(filepath.Join(from, fileName), filepath.Join(to, fileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(durable.Sync(to), durable.Sync(from))
}

func linkAll(from, to string) error {
	files, err := os.ReadDir(from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	err = errors.Join(err, durable.MakeDir(to))
	for _, file := range files {
		err = errors.Join(err, vfs.LinkOrCopy(vfs.Default, filepath.Join(from, file.Name()), filepath.Join(to, file.Name())))
	}
	return errors.Join(err, durable.Sync(to))
}

// parting puts the decisions of a lost ledger into the terms of the one that was kept. After the
// fork, each has given out the same numbers for rulings, announcements and events.
type parting struct {
	// lost and kept hold the same operation. kept is nil if the hubs have no record of it.
	lost, kept *Ledger
	// running is the ledger that takes the decisions. It is kept, unless that operation has ended or never began there.
	running *Ledger
	// chosen, unless nil, has the keys of the only messages of that operation that belong in the running one.
	chosen map[uint64]bool
	// sharedSteps and lastChange are how far both had come at the fork. No event that was ranked by then is above lastEvent.
	sharedSteps int
	lastChange  uint64
	lastEvent   catalog.ID

	// keptSteps and lostSteps follow the fork. The lost ones end before the fact in hand.
	keptSteps, lostSteps []*publishedFact
	// twins has the kept ledger's ID for each of the lost one's later events, or "" if it has none.
	twins map[string]string
	// rulingIDs has the ID of each lost ruling, by its Seq.
	rulingIDs map[uint64]uint64
}

// findFork returns how many facts the ledgers share.
func (p *parting) findFork() (shared uint64, _ error) {
	if p.kept == nil {
		return p.lost.view().operations.last().N, nil
	}
	lost, kept := p.lost.view(), p.kept.view()
	if began := lost.operations.last().N; lost.lineageAtBeginning() != kept.lineageAtBeginning() { // Each has begun the operation by itself.
		return began, p.kept.disk.eachLastingFact(p.kept.disk.shelf.list(), kept.facts, func(_ uint64, f fact) {
			if f.Published != nil {
				p.keptSteps = append(p.keptSteps, f.Published)
			}
		})
	}
	for i := 0; i < min(len(lost.ends), len(kept.ends)) && lost.ends[i] == kept.ends[i]; i++ {
		shared = kept.ends[i].Facts
	}
	for ; shared < min(lost.facts, kept.facts); shared++ {
		theirs, err := fetch[fact](p.lost.disk, factsBucket, number(shared+1))
		ours, failure := fetch[fact](p.kept.disk, factsBucket, number(shared+1))
		if err := errors.Join(err, failure); err != nil {
			return 0, err
		}
		if theirs.Nonce != ours.Nonce {
			break
		}
	}
	return shared, p.kept.disk.eachLastingFact(p.kept.disk.shelf.list(), kept.facts, func(n uint64, f fact) {
		switch {
		case f.Published == nil:
		case n > shared:
			p.keptSteps = append(p.keptSteps, f.Published)
		default:
			p.share(f.Published)
		}
	})
}

func (p *parting) share(step *publishedFact) {
	p.sharedSteps++
	for _, change := range step.Changes {
		p.lastChange = max(p.lastChange, change.Seq)
	}
	for _, event := range step.Events {
		p.lastEvent = max(p.lastEvent, numberOf(event))
	}
}

// eachFact reads from the disk, since memory drops a step's events and changes.
func (d *disk) eachFact(after, through uint64, visit func(n uint64, f fact) error) error {
	for n := after + 1; n <= through; n++ {
		f, err := fetch[fact](d, factsBucket, number(n))
		if err == nil {
			err = visit(n, *f)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// eachLastingFact visits the facts that outlast some volumes, and then all up to a number. It needs none of those volumes' files.
func (d *disk) eachLastingFact(volumes []Volume, through uint64, visit func(n uint64, f fact)) error {
	for first, atOnce := 0, 8*runtime.GOMAXPROCS(0); first < len(volumes); first += atOnce {
		var unpacking errgroup.Group
		batch := make([]*[]keptFact[fact], min(atOnce, len(volumes)-first))
		for i := range batch {
			unpacking.Go(func() (err error) {
				batch[i], err = fetch[[]keptFact[fact]](d, keptBucket, number(uint64(first+i+1)))
				return err
			})
		}
		if err := unpacking.Wait(); err != nil {
			return err
		}
		for _, kept := range batch {
			for _, k := range *kept {
				visit(k.N, k.Fact)
			}
		}
	}
	return d.eachFact(endOf(volumes).Facts, through, func(n uint64, f fact) error { visit(n, f); return nil })
}

func numberOf(event string) catalog.ID {
	id, _ := catalog.ParseID(event) // the ledger records only what parses
	return id
}

// decisionOf returns nil for a fact that is no decision to bring back. It must see the facts in order.
func (p *parting) decisionOf(f fact) (*lostDecision, error) {
	d := &lostDecision{ID: f.decisionID()}
	isAboutAnEvent := f.Handled != nil || f.Ruled != nil && !isAboutTheMap(f.Ruled.Ruling)
	switch {
	case f.Published != nil:
		p.lostSteps = append(p.lostSteps, f.Published)
		return nil, nil
	case isAboutAnEvent && p.isPurged():
		return nil, nil
	case isAboutAnEvent && p.kept != p.running:
		d.Refused = describeElsewhere(f)
	case f.Operations != nil && len(f.Operations.Purged) > 0:
		purged := f.Operations.Purged[0].Purged
		d.Refused = &Dropped{What: "purge of an operation", By: purged.By, At: time.UnixMilli(purged.At).UTC(), Why: errNotRepeated.Error()}
		if p.running.Operations().Covers(f.Operations.Purged) {
			return nil, nil
		}
	case f.Ruled != nil:
		return d, p.translate(*f.Ruled, d)
	case f.Handled != nil:
		return d, p.translateHandling(*f.Handled, d)
	case f.RulesSet != nil:
		d.SetRules = &f.RulesSet.RulesChange
	case f.Loss != nil:
		d.AcceptLoss = f.Loss
	case f.Hiding != nil:
		d.Hide = f.Hiding
	case f.Token != nil:
		if last, _ := p.lost.Token(f.Token.Hash); last.Revoked != nil {
			return nil, nil
		}
		d.Token = &tokenCommand{Token: *f.Token}
	case f.Calls != 0:
		entry, err := p.lost.CallEntry(f.Calls)
		if err != nil {
			return nil, err
		}
		taken := p.takenOf(entry.Decision)
		if taken == nil {
			return nil, nil
		}
		d.Calls = p.running.callDecisionAgain(&call.Entry{At: entry.At, Decision: taken})
	default:
		return nil, nil
	}
	return d, nil
}

func (p *parting) translate(c ruleCommand, d *lostDecision) error {
	r := c.Ruling
	p.rulingIDs[r.Seq], d.Undoes = d.ID, p.rulingIDs[r.Undoes]
	r.LastChange, r.Events = min(r.LastChange, p.lastChange), slices.Clone(r.Events)
	for i, event := range r.Events {
		twin, err := p.twin(event)
		if err != nil {
			return err
		}
		r.Events[i] = twin
		d.Unmatched = d.Unmatched || twin == "" || p.closesMore(r.Action, event, twin)
	}
	if d.Unmatched {
		r.Events = c.Ruling.Events
	}
	d.Rule = &ruleCommand{Ruling: r, Key: c.Key, If: &Conditions{}, ClosesAnew: r.Action.Closes()}
	return nil
}

// closesMore reports whether a ruling would close reports that its author did not see in the event:
// since the fork, the lost ledger has split some off, or the kept one has merged some in.
func (p *parting) closesMore(action rules.Action, event, twin string) bool {
	if !action.Closes() {
		return false
	}
	return announces(p.lostSteps, ranking.Split, event) || announces(p.keptSteps, ranking.Merge, twin)
}

func announces(steps []*publishedFact, kind ranking.ChangeType, event string) bool {
	return slices.ContainsFunc(steps, func(step *publishedFact) bool {
		return slices.ContainsFunc(step.Changes, func(c ranking.Change) bool { return c.Type == kind && slices.Contains(c.From, event) })
	})
}

// twin returns the kept ledger's ID for an event of the lost one, or "" unless just one event looks the same.
func (p *parting) twin(event string) (string, error) {
	if numberOf(event) <= p.lastEvent {
		return event, nil
	}
	if twin, known := p.twins[event]; known {
		return twin, nil
	}
	seen, err := p.lost.rankedAs(p.sharedSteps, p.lostSteps, func(id string) bool { return id == event })
	if err != nil {
		return "", err
	}
	later, err := p.kept.rankedAs(p.sharedSteps, p.keptSteps, func(id string) bool { return numberOf(id) > p.lastEvent })
	if err != nil {
		return "", err
	}
	alike := map[string]bool{}
	for _, e := range later {
		if slices.ContainsFunc(seen, func(was ranking.Event) bool { return looksTheSame(was.Description, e.Description) }) {
			alike[e.ID], p.twins[event] = true, e.ID
		}
	}
	if len(alike) != 1 {
		p.twins[event] = ""
	}
	return p.twins[event], nil
}

// rankedAs returns the wanted events as each ranking showed them, in the steps that follow an index. No earlier one may list any.
func (l *Ledger) rankedAs(after int, steps []*publishedFact, wanted func(id string) bool) (events []ranking.Event, _ error) {
	wasListed := false
	for i, step := range steps {
		if step.Revision == 0 || !wasListed && !slices.ContainsFunc(step.Events, wanted) {
			continue
		}
		r, err := l.rankingOf(uint64(after + i + 1))
		if err != nil {
			return nil, err
		}
		found := slices.DeleteFunc(r.Listed(), func(e ranking.Event) bool { return !wanted(e.ID) })
		events, wasListed = append(events, found...), len(found) > 0
	}
	return events, nil
}

// looksTheSame asks for one kind and title, and for each event's centre to lie within the other.
func looksTheSame(a, b ranking.Description) bool {
	if a.Kind != b.Kind || a.Title != b.Title {
		return false
	}
	if a.Location == nil || b.Location == nil {
		return a.Location == b.Location
	}
	apart := geo.FromDegrees(a.Location.Lat, a.Location.Lon).Distance(geo.FromDegrees(b.Location.Lat, b.Location.Lon))
	return apart <= min(a.ExtentM, b.ExtentM)
}
