package central

import (
	"encoding/csv"
	"maps"
	"slices"
)

// CallHeader names the columns that WriteCalls writes.
var CallHeader = []string{"producer", "id"}

// WriteCalls writes a row for each report that the last step's rules read as a
// life-safety call, ranked or not. The file must keep IDs.
func (f *File) WriteCalls(w *csv.Writer) error {
	for _, producer := range slices.Sorted(maps.Keys(f.logs)) {
		log := f.logs[producer]
		for i := range log.votes {
			if vote := &log.votes[i]; vote.Danger {
				if err := w.Write([]string{producer, f.idOf(producer, vote.Seq)}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
