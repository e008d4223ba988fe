package ledger

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"crest/internal/base/build"
	"crest/internal/base/durable"
	"crest/internal/base/mapping"
	"crest/internal/base/packed"
	"crest/internal/base/sealed"
	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// Nearly all lasting facts are steps and handlings. A summary holds what those have left in memory, and the other,
// rare facts as they are, so a start reads no sealed fact. It is no part of the record: each hub writes its own
// after sealing, and a start that has any doubt of it reads the facts instead.
//
// Its folder holds the summary, and a file for each full block of the register, which memory only maps.
const (
	SummaryDir  = "summary"
	summaryName = "now"
	// summaryLayout must change with any type that a summary holds.
	summaryLayout = "3"
	// With less room than this, the disk is left to the record.
	roomForSummary = 256 << 20
)

var errOtherSummary = errors.New("the summary is of another program or history")

// summary is the first part of its file, and the incidents' book is the rest.
type summary struct {
	Program string
	// Through is how far the ledger had come, and Volumes how many it had sealed.
	Through Lineage
	Volumes int

	Rare               []keptFact[[]byte]
	Steps              []stepNote
	Changes, Handlings [][]byte
	Notices            []ranking.Change
	Settled            map[uint64]uint64
	// The register has the blocks in those files, and then these.
	Mapped []sealed.File
	Blocks []catalog.Block

	register *catalog.Register
	book     *incident.Book
}

type summaryMemory struct {
	rare []keptFact[[]byte]
	// These are of the last summary.
	volumes int
	mapped  []sealed.File
	// opened is set while the facts behind it are absorbed again.
	opened *summary
}

func thisProgram() string { return summaryLayout + " " + build.Version() + " " + build.Platform }

func (d *disk) summaries() sealed.Folder {
	return sealed.At(filepath.Join(filepath.Dir(d.path), SummaryDir))
}

// isSummarized reports whether memory already has the bulk of the fact in hand.
func (m *memory) isSummarized() bool {
	return m.summary.opened != nil && m.facts <= m.summary.opened.Through.Facts
}

// noteRare keeps any new kind of fact by default.
func (m *memory) noteRare(f fact) {
	if f.outlastsItsVolume() && f.Published == nil && f.Handled == nil {
		data, _ := pack(f) // It has been stored.
		m.summary.rare = append(m.summary.rare, keptFact[[]byte]{m.facts, bytes.Clone(data)})
	}
}

// summarize writes a summary, unless the last is of as many volumes. The caller holds l.sealing.
func (l *Ledger) summarize() error {
	m, volumes := l.view(), len(l.disk.shelf.list())
	// Facts of earlier releases have no nonce, so nothing would tell their summary from another ledger's.
	if hasNoLineage := m.lineage(m.facts).Digest == 0; hasNoLineage || m.summary.volumes == volumes || m.branchedFrom != nil {
		return nil
	}
	if free, total := durable.Space(filepath.Dir(l.disk.path)); total > 0 && free < roomForSummary {
		return nil
	}
	if err := l.mapRegister(&m); err != nil {
		return err
	}
	m.incidents.book.CatchUp(l.story(&m))

	l.applying.Lock()
	m = l.mem
	settled := maps.Clone(m.decisions.settled)
	book, err := m.incidents.book.Save(l.story(&m))
	l.applying.Unlock()

	var head bytes.Buffer
	folder := l.disk.summaries()
	blocks, _ := m.register.Blocks()
	if err := errors.Join(err, durable.MakeDir(folder.Dir), gob.NewEncoder(&head).Encode(summary{
		Program: thisProgram(), Through: m.lineage(m.facts), Volumes: volumes, Rare: m.summary.rare, Steps: m.published,
		Changes: m.changes.Chunks(), Handlings: m.incidents.handlings.Chunks(), Notices: m.notices, Settled: settled,
		Mapped: m.summary.mapped, Blocks: blocks[len(m.summary.mapped):],
	})); err != nil {
		return err
	}
	write := func(w io.Writer) error { return mapping.WriteParts(w, slices.Insert(book, 0, head.Bytes())) }
	if err := durable.Replace(filepath.Join(folder.Dir, summaryName), write); err != nil {
		return err
	}
	l.rearrange(func(m *memory) { m.summary.volumes = volumes })
	removeAllBut(folder, m.summary.mapped)
	return nil
}

// rearrange changes how memory holds something, and not what it holds.
func (l *Ledger) rearrange(change func(*memory)) {
	l.applying.Lock()
	defer l.applying.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.mem)
}

// mapRegister moves the register's full blocks from the heap to files.
func (l *Ledger) mapRegister(m *memory) error {
	folder, files := l.disk.summaries(), slices.Clip(m.summary.mapped)
	blocks, full := m.register.Blocks()
	for i := len(files); i < full; i++ {
		file, err := folder.Write(func(w io.Writer) error { return mapping.WriteParts(w, blocks[i]) })
		if err != nil {
			return err
		}
		if blocks[i], err = mapping.MapParts(folder.Path(file), file.Size); err != nil {
			return err
		}
		files = append(files, file)
	}
	l.rearrange(func(m *memory) { m.register, m.summary.mapped = m.register.From(blocks[:full]), files })
	return nil
}

func removeAllBut(folder sealed.Folder, mapped []sealed.File) {
	found, _ := os.ReadDir(folder.Dir) // What is left does no harm.
	for _, file := range found {
		if name := file.Name(); name != summaryName && !slices.ContainsFunc(mapped, func(f sealed.File) bool { return f.Hash.String() == name }) {
			_ = os.Remove(filepath.Join(folder.Dir, name))
		}
	}
}

func (d *disk) readSummary(end Point) (*summary, error) {
	if d.db.IsReadOnly() {
		return nil, errors.New("a stopped hub's ledger is read to check or copy its record")
	}
	folder, s := d.summaries(), new(summary)
	file, err := os.ReadFile(filepath.Join(folder.Dir, summaryName))
	if err != nil {
		return nil, err
	}
	parts, err := mapping.Parts(file)
	if err != nil {
		return nil, err
	}
	if err := gob.NewDecoder(bytes.NewReader(parts[0])).Decode(s); err != nil || s.Program != thisProgram() || !s.fits(d, end) {
		return nil, errOtherSummary
	}
	blocks := make([]catalog.Block, len(s.Mapped))
	for i, f := range s.Mapped {
		if blocks[i], err = mapping.MapParts(folder.Path(f), f.Size); err != nil {
			return nil, err
		}
	}
	s.register = s.register.From(append(blocks, s.Blocks...))
	s.book, err = incident.Load(parts[1:])
	return s, err
}

// replay gives memory the summary's bulk, and then takes it through the lasting facts up to a number.
func (s *summary) replay(m *memory, through uint64) error {
	m.summary = summaryMemory{volumes: s.Volumes, mapped: s.Mapped, opened: s}
	m.register, m.notices, m.decisions.settled = s.register, s.Notices, s.Settled
	m.published, m.changes = s.Steps[:0], packed.Of[ranking.Change](s.Changes).Through(0)
	m.incidents = incidentMemory{packed.Of[incident.Handling](s.Handlings), s.book}
	aStep := effect{fact: fact{Published: new(publishedFact)}}
	stepsThrough := func(n uint64) {
		for i := len(m.published); i < len(s.Steps) && s.Steps[i].Fact <= n; i++ {
			m.facts = s.Steps[i].Fact
			m.take(aStep)
		}
	}
	for i, rare := range s.Rare {
		if rare.N > through {
			break
		}
		var e effect
		if err := unpack(rare.Fact, &e.fact); err != nil {
			return err
		}
		stepsThrough(rare.N)
		m.facts, m.summary.rare = rare.N, s.Rare[:i+1]
		m.take(e)
	}
	stepsThrough(through)
	return nil
}

// fits reports whether the summary is of a start of the ledger's history, and leaves out no sealed fact.
func (s *summary) fits(d *disk, end Point) bool {
	own := Lineage{end.Facts, end.Digest}
	for own.Facts < s.Through.Facts {
		data, err := d.get(factsBucket, number(own.Facts+1))
		nonce, unread := nonceOf(data)
		if err != nil || unread != nil {
			return false
		}
		own = Lineage{own.Facts + 1, own.followedBy(nonce)}
	}
	return own == s.Through
}
