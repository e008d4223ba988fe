package importer

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"
	"sync"

	"crest/internal/base/table"
	"crest/internal/model/report"
)

// digest sums up what a row says, however its file spells it.
type digest [12]byte

func (d digest) String() string { return hex.EncodeToString(d[:]) }

// id names the first row with the digest.
func (d digest) id() string { return report.RowPrefix + d.String() }

func digestOf(data []byte) digest {
	sum := sha256.Sum256(data)
	return digest(sum[:len(digest{})])
}

// gist sums up a row in a way that neither a spreadsheet nor an option changes. It leaves out the id.
func (it *item) gist() digest {
	r := it.Report
	r.Row, r.Marks, r.Remarks = 0, "", ""
	if r.Origin.ID.IsZero() { // Saved ids were made without these, and Marks has their cells.
		r.People, r.WaterCm = 0, 0
	}
	r.ID, r.Relayed, r.Corrects, r.PhotoLocation, r.FormerSite = "", false, 0, nil, nil
	r.Time, r.Text, r.Place, r.Contact = cmp.Or(it.WallClock, r.Time), report.Gist(r.Text), report.Gist(r.Place), report.Gist(r.Contact)
	r.Tags = []string{report.Gist(strings.Join(r.Tags, ", "))}
	if l := r.Location; l != nil {
		r.Location = &report.Location{Lat: l.Lat, Lon: l.Lon}
	}
	// An export may be made with its photos or without.
	apart := strings.Join(it.NamedPhotos, "\n")
	for _, cell := range it.Apart {
		apart += "\n" + report.Gist(cell)
	}
	if it.Seq != 0 {
		apart = strconv.FormatUint(it.Seq, 10)
	}
	return digestOf(append(encode(&r), "gist\n"+it.Producer+"\n"+apart...))
}

// rowKey sums up the row's cells, however they are read. It is zero for crest's own format.
func (it *item) rowKey() report.Key {
	if len(it.Cells) == 0 {
		return 0
	}
	cells := make([]string, len(it.Cells))
	for i, cell := range it.Cells {
		cells[i] = cell.Column + "\n" + report.Gist(cell.Text)
	}
	return report.RowKey(cells)
}

// marks is empty for crest's own format. A cell that is not understood tells households apart only in a call for help,
// since it may as well be a note that staff keep up to date.
func (it *item) marks() report.Marks {
	if len(it.Cells) == 0 {
		return ""
	}
	cells, pleads := map[string]string{}, sync.OnceValue(func() bool { return sense(&it.Report).Travels() })
	for _, cell := range it.Telling {
		if cell.Sure || pleads() && !it.isPinnedDown() {
			cells[table.Words(cell.Column)] += strings.Join(wordsOf(cell.Text), " ")
		}
	}
	return report.MarksOf(cells)
}

// isPinnedDown reports whether no other household's row can have this one's id, or its sender, minute and address.
func (it *item) isPinnedDown() bool {
	return !it.derived && !isLineNumber(it.ID) || it.Reporter != "" && it.WallClock != "" && !it.DayOnly && it.Place != ""
}

// isLineNumber knows an id that another sheet may use too.
func isLineNumber(id string) bool {
	const mostLines = 9999
	n, isNumber := table.Number(id)
	return isNumber && n <= mostLines
}

// household is gist with the marks.
func (it *item) household() digest {
	if !it.Marks.Any() {
		return it.gist()
	}
	return digestOf([]byte(it.gist().String() + string(it.Marks)))
}

// withOtherClocks returns the row as it is sent from a copy of its file in which a spreadsheet has cut its clock short, or has not.
func (it *item) withOtherClocks() (forms []*item) {
	for _, row := range it.OtherClocks {
		form := &item{Row: row, derived: it.derived}
		if form.ID, form.CorrectsID = it.ID, it.CorrectsID; it.derived {
			ordinal := strings.TrimPrefix(it.ID, it.gist().id())
			form.ID = form.gist().id() + ordinal
		}
		forms = append(forms, form)
	}
	return forms
}

// makePlain drops from the ids what a spreadsheet would.
func (it *item) makePlain() { it.ID, it.CorrectsID = report.Plain(it.ID), report.Plain(it.CorrectsID) }

// renamed is an id that only a row with the same id and content gets, for when its own id belongs to a different report.
func (it *item) renamed() string { return withSuffix(it.ID, it.household()) }

func withSuffix(id string, d digest) string {
	suffix := "~" + d.String()
	return strings.ToValidUTF8(id[:min(len(id), report.MaxIDBytes-len(suffix))], "") + suffix
}

// filterBits mistakes under 1 in 10,000 of two million different rows for repeats.
const filterBits = 1 << 27

// namer gives a row without an id one made of its content and of how many
// identical rows came before it. That survives adding, removing and sorting rows.
//
// To count in little memory, a first reading puts every row through a Bloom
// filter. Only the rows that may have been there already are then counted.
type namer struct {
	filter []uint64
	counts map[digest]int
}

func newNamer() *namer {
	return &namer{counts: map[digest]int{}}
}

// expect notes a row on the first reading.
func (n *namer) expect(d digest) {
	if n.filter == nil {
		n.filter = make([]uint64, filterBits/64)
	}
	seen := true
	for i := 0; i < len(d); i += 4 {
		bit := binary.LittleEndian.Uint32(d[i:]) % filterBits
		word, mask := &n.filter[bit/64], uint64(1)<<(bit%64)
		seen = seen && *word&mask != 0
		*word |= mask
	}
	if seen {
		n.counts[d] = 0
	}
}

// name returns a row's id on the second reading.
func (n *namer) name(d digest) string {
	before, repeated := n.counts[d]
	if repeated {
		n.counts[d]++
	}
	if before == 0 {
		return d.id()
	}
	return d.id() + "-" + strconv.Itoa(before+1)
}

// restart prepares for a reading that names the rows.
func (n *namer) restart() {
	for d := range n.counts {
		n.counts[d] = 0
	}
}
