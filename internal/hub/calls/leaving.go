package calls

import (
	"slices"
	"time"

	"crest/internal/model/call"
)

// HasMoreAt reports whether calls, or the texts of possible pleas, are known to wait at a cloudlet.
func (r *Register) HasMoreAt(cloudlet string) bool {
	_, waiting := r.Counts()
	return waiting[cloudlet] > 0 || r.Unfetched().At[cloudlet] > 0
}

// FetchAllAt asks a cloudlet for the text of every possible plea that nobody has asked for yet.
func (r *Register) FetchAllAt(cloudlet string, now time.Time) error {
	if r.Unfetched().At[cloudlet] == 0 {
		return nil
	}
	var wanted []uint64
	err := r.view(func(x index) error {
		wanted = nil
		for st := range x.stubsIn(likeliestTable) {
			if st.Producer == cloudlet {
				wanted = append(wanted, call.KeyOf(st.Origin))
			}
		}
		return nil
	})
	for some := range slices.Chunk(wanted, callsPerEntry) {
		if err == nil {
			_, err = r.journal.AddCalls(&call.Entry{At: now.UTC(), Wanted: some})
		}
	}
	return err
}
