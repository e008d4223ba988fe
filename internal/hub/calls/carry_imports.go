package calls

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"crest/internal/base/wire"
	"crest/internal/model/call"
)

// A hotline's growing log is imported every hour, and after a switch its rows are new reports. So a real operation hands the next
// two hashes for each imported row that was closed: of what names it, and of all that its last version has shown a commander.
// A row that has both arrives closed, as a bundle's copy does. Any other row, and any note that is added to it, is open.

// nameInFile is 0 unless a message is the first version of an imported row that has an id and a time of its own.
func nameInFile(c *call.Call) uint64 {
	if !c.Relayed || c.ID == 0 || c.Written.IsZero() || c.Corrects != 0 || c.CorrectsID != 0 || c.More > 0 {
		return 0
	}
	return hashOf("row", c.Reporter, fmt.Sprint(c.ID, c.Written.UnixMilli()))
}

func contentOf(c *call.Call) uint64 {
	p := c.Plight
	return hashOf(c.Text, c.Contact, c.Place, c.Unit, c.Detail, fmt.Sprintf("%d %d %d %d %d %d %t %t", c.Says, c.At.Lat, c.At.Lon, p.Signs, p.People, p.WaterCm, c.Ticked, c.HasPhotos))
}

// importedRow is the newest version of one.
type importedRow struct {
	arrival, content uint64
	isClosed         bool
}

// importedRows has those of the operation that ends, by their names.
type importedRows map[uint64]importedRow

func (all importedRows) note(x index, m *message, isClosed bool) {
	first := m
	for steps := 0; first.Corrects != 0 && steps < longestThread; steps++ {
		first = x.storedMessage(first.Corrects)
	}
	if name := nameInFile(&first.Call); name != 0 && m.Arrival >= all[name].arrival {
		all[name] = importedRow{m.Arrival, contentOf(&m.Call), isClosed}
	}
}

// encodeImports packs the closed ones, with those of earlier operations that this one has not had again.
func (x index) encodeImports(own importedRows) (w wire.Writer) {
	for stored := range x.scan(key(importsTable), nil, false) {
		name := lastNumber(stored.Key())
		own[name] = cmp.Or(own[name], importedRow{content: x.closedContentOf(name), isClosed: true})
	}
	for _, name := range slices.Sorted(maps.Keys(own)) {
		if own[name].isClosed {
			w.Fixed64(name)
			w.Fixed64(own[name].content)
		}
	}
	return w
}

func (s *sorter) takeImports(encoded []byte) {
	for r := wire.NewReader(encoded); r.More(); {
		name, content := r.Fixed64(), r.Fixed64()
		s.store(key(importsTable, name), func(c coder) { hashes(c, &content) })
	}
}

func (x index) closedContentOf(name uint64) (content uint64) {
	x.load(key(importsTable, name), func(c coder) { hashes(c, &content) })
	return content
}

// isImportedAgain reports whether a new message is an unchanged row that an earlier operation has closed.
func (s *sorter) isImportedAgain(m *message) bool {
	if s.head.Restored.IsZero() {
		return false
	}
	name := nameInFile(&m.Call)
	return name != 0 && s.closedContentOf(name) == contentOf(&m.Call)
}
