package history

import (
	"slices"
	"testing"
)

// The first epoch's last report at a breaks off in its photo. Its sender's only receipt is for the photo, which is the next epoch's first entry.
func TestAReportIsAsOldAsItsFirstVersion(t *testing.T) {
	for _, isTakenForFresh := range []bool{false, true} {
		r := sound()
		first := slices.IndexFunc(r.Reports, func(s *Report) bool { return s.Cloudlet == "a" && s.Seq() == perEpoch })
		form, photo := r.Reports[first], r.Reports[first+1+perEpoch]
		form.Form, form.Photo, form.Attempts = true, true, []Attempt{{Sent: form.Attempts[0].Sent, Done: at(9)}, photo.Attempts[0]}
		// The report whose place the photo takes was not its sender's only one, so no score changes.
		r.Reports = slices.DeleteFunc(r.Reports, func(s *Report) bool { return s == photo })
		if isTakenForFresh {
			ranked(r, 1).Events[0].Score++
		}
		if found := Judge(r).Violations; len(found) > 0 != isTakenForFresh {
			t.Errorf("if it is taken for fresh is %v: %v", isTakenForFresh, found)
		}
	}
}
