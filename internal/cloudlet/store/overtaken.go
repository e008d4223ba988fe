package store

import (
	"cmp"
	"errors"
	"strconv"

	"crest/internal/model/report"
)

// passToOvertaker has a correction name the version that stands for its target, if that came out of turn. Such a
// version is saved as correcting nothing, so no chain of seqs leads from the target to it.
func (n *numbering) passToOvertaker(r *report.Report) error {
	seen := map[string]bool{}
	for id := r.CorrectsID; id != "" && !seen[id]; {
		seen[id] = true
		seq, err := n.seqOf(keyOf(awaited, r.Reporter, id))
		if seq == 0 || err != nil {
			return err
		}
		version, err := n.reportAt(seq)
		if errors.Is(err, ErrNotFound) {
			break // The log has lost it.
		} else if err != nil {
			return err
		}
		if r.Corrects = seq; !version.Replaced {
			break
		}
		id = version.ID
	}
	return nil
}

// familyReach is the most reports that one commit reads to link its corrections, beside a share for each, since every save waits for that.
const familyReach, familyShare = 8192, 16

// outrunVersions are a reporter's versions that came after their own corrections, among the seqs from..through.
type outrunVersions struct {
	from, through uint64
	// ids gives the newest such version of each family, by its first report.
	ids map[uint64]string
}

func followerKey(reporter string, seq uint64) retryKey {
	return keyOf(followed, reporter, strconv.FormatUint(seq, 10))
}

// passToStandingPart does as passToOvertaker, if it was any other version of the target's family that came after its own correction.
// The family is then in two parts that no seqs join, and only that correction's part has a version that counts.
func (n *numbering) passToStandingPart(r *report.Report) error {
	if r.Corrects == 0 {
		return nil
	}
	latest, err := n.seqOf(keyOf(outrun, r.Reporter, r.Reporter))
	search := familySearch{numbering: n, reporter: r.Reporter}
	n.familyReads = max(min(n.familyReads, familyReach)-familyShare, 0)
	for seen := map[uint64]bool{}; latest != 0 && err == nil && !seen[r.Corrects]; {
		seen[r.Corrects] = true
		var correction uint64
		if correction, err = search.overtakerIn(r.Corrects, latest); correction != 0 {
			r.Corrects = correction
		}
	}
	return err
}

// familySearch reads one reporter's versions.
type familySearch struct {
	*numbering
	reporter string
}

// overtakerIn returns the correction that came before a version of a report's family, or 0. No such version is after latest.
func (f *familySearch) overtakerIn(member, latest uint64) (uint64, error) {
	if alone, err := f.isAlone(member); alone || err != nil {
		return 0, err
	}
	first, err := f.firstOf(member)
	if err != nil {
		return 0, err
	}
	if f.searched == nil {
		f.searched = map[string]*outrunVersions{}
	}
	known := f.searched[f.reporter]
	if known == nil {
		known = &outrunVersions{from: latest + 1, through: latest, ids: map[uint64]string{}}
		f.searched[f.reporter] = known
	}
	for known.through < latest && f.note(known, known.through+1, true, &err) {
		known.through++
	}
	for known.ids[first] == "" && known.from > first && f.note(known, known.from-1, false, &err) {
		known.from--
	}
	if err != nil {
		return 0, err
	}
	return f.seqOf(keyOf(awaited, f.reporter, known.ids[first]))
}

// note adds the report at seq to known, if it is such a version. It reports whether it could tell.
func (f *familySearch) note(known *outrunVersions, seq uint64, newest bool, failure *error) bool {
	version, err := f.own(seq)
	first := seq
	if version.Replaced && err == nil {
		first, err = f.firstOf(seq)
	}
	if *failure = cmp.Or(*failure, err); *failure != nil || f.familyReads > familyReach {
		return false
	}
	if version.Replaced && (newest || known.ids[first] == "") {
		known.ids[first] = version.ID
	}
	return true
}

// isAlone reports whether a report is its family's only version, as most are. There is then nothing to search for.
func (f *familySearch) isAlone(seq uint64) (bool, error) {
	follower, err := f.seqOf(followerKey(f.reporter, seq))
	if follower != 0 || err != nil {
		return false, err
	}
	version, err := f.reportAt(seq)
	if errors.Is(err, ErrNotFound) {
		return true, nil
	}
	return version.Corrects == 0 && !version.Replaced, err
}

// firstOf returns the first report that seqs lead to from a version.
func (f *familySearch) firstOf(seq uint64) (uint64, error) {
	for {
		version, err := f.own(seq)
		if err != nil || version.Corrects == 0 || version.Corrects >= seq {
			return seq, err
		}
		seq = version.Corrects
	}
}

// own returns an empty report for one that is another's, lost or out of reach.
func (f *familySearch) own(seq uint64) (report.Report, error) {
	if f.familyReads++; f.familyReads > familyReach {
		return report.Report{}, nil
	}
	version, err := f.reportAt(seq)
	if errors.Is(err, ErrNotFound) || err == nil && version.Reporter != f.reporter {
		return report.Report{}, nil
	}
	return version, err
}
