package central

import (
	"encoding/csv"
	"maps"
	"regexp"
	"slices"
)

// CallHeader names the columns that WriteCalls writes.
var CallHeader = []string{"producer", "id"}

var formula = regexp.MustCompile(`^\s*(=|[-+@].*[(|!])`)

// idCell keeps a spreadsheet from running a sender's id. Other ids stay as they are, since programs join on them.
func idCell(id string) string {
	if formula.MatchString(id) {
		return "'" + id
	}
	return id
}

// WriteCalls writes a row for each report that the last step's rules read as a
// life-safety call, ranked or not. The file must keep IDs.
func (f *File) WriteCalls(w *csv.Writer) error {
	if f.ahead.Wait(); len(f.readings) == 0 {
		return nil
	}
	r, all := f.readings[len(f.readings)-1], map[*fileLog]int{}
	for _, log := range f.logs {
		all[log] = len(log.rows)
	}
	f.readTo(r, all)
	for _, producer := range slices.Sorted(maps.Keys(f.logs)) {
		for _, seq := range r.of(f.logs[producer]).calls {
			if err := w.Write([]string{producer, idCell(f.idOf(producer, seq))}); err != nil {
				return err
			}
		}
	}
	return nil
}
