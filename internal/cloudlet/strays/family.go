package strays

import (
	"encoding/binary"
	"slices"

	"crest/internal/cloudlet/store"
	"crest/internal/model/family"
	"crest/internal/model/report"
	"crest/internal/model/roaming"
)

// localFamily is what this log has of a report and its corrections.
type localFamily struct {
	cloudlet string
	// mixed means that more than one cloudlet saved its versions, so that none of those need know them all.
	mixed    bool
	versions []*report.Report
	standing *report.Report
	// rival is as in roaming.Claim.
	rival report.Origin
	names map[roaming.Name]*report.Report
}

func (d *Desk) familyOf(id report.OriginID) (f localFamily, _ error) {
	saved, err := d.log.FindOrigin(id)
	if err != nil {
		return f, err
	}
	all, err := d.log.Versions(saved)
	if err != nil {
		return f, err
	}
	f.cloudlet, f.names = d.log.Producer(), map[roaming.Name]*report.Report{}
	var versions []family.Version
	for i := range all {
		r := &all[i].Report
		f.versions, versions = append(f.versions, r), append(versions, family.VersionOf(r))
		f.mixed = f.mixed || r.Origin.ID.Producer != id.Producer
		for _, name := range refOf(r).Names() {
			f.names[name] = r
		}
	}
	f.standing = f.versions[family.Standing(versions)[0]]
	for _, i := range family.Uncorrected(versions) {
		v := f.versions[i]
		isOwn, mayBeNewer := !v.CarriedTo(f.cloudlet) && !versions[i].Note, !v.Origin.SurelyBefore(f.standing.Origin)
		if isOwn && mayBeNewer && f.standing.CarriedTo(f.cloudlet) {
			f.rival = report.Origin{ID: v.Origin.ID, Latest: v.Origin.Latest}
		}
	}
	return f, nil
}

func refOf(r *report.Report) roaming.Ref {
	return roaming.Ref{Origin: r.Origin.ID, Key: roaming.Key(store.NameOf(r.Reporter, r.ID))}
}

func targetOf(v *report.Report) roaming.Ref {
	return roaming.Ref{Origin: v.CorrectsOrigin, Key: roaming.Key(store.NameOf(v.Reporter, family.VersionOf(v).CorrectsID))}
}

// missingTarget returns the report that a version corrects, unless the log has it.
func (f localFamily) missingTarget(v *report.Report) roaming.Ref {
	target := targetOf(v)
	if slices.ContainsFunc(target.Names(), func(name roaming.Name) bool { return f.names[name] != nil }) {
		return roaming.Ref{}
	}
	return target
}

// target returns the version that v corrects, or nil if the log lacks it.
func (f localFamily) target(v *report.Report) *report.Report {
	for _, name := range targetOf(v).Names() {
		if found := f.names[name]; found != nil {
			return found
		}
	}
	return nil
}

// withdrawnThrough returns the versions that the sender's withdrawal ends by way of later corrections.
// It returns them only for the version of that chain which entered the log last, so that they are told once.
func (f localFamily) withdrawnThrough(v *report.Report) []*report.Report {
	if !f.standing.Withdraws || !f.standing.ReplacedBy.IsZero() {
		return nil
	}
	var chain []*report.Report
	for next := f.standing; next != nil && len(chain) < maxOutdated && !slices.Contains(chain, next); next = f.target(next) {
		chain = append(chain, next)
	}
	var last *report.Report
	for _, version := range f.versions {
		if !version.Again && slices.ContainsFunc(chain, func(link *report.Report) bool { return link.Origin.ID == version.Origin.ID }) {
			last = version
		}
	}
	if last == nil || last.Origin.ID != v.Origin.ID {
		return nil
	}
	return chain[min(2, len(chain)):]
}

// correctionOf returns a version that names another as its target, or nil.
func (f localFamily) correctionOf(target *report.Report) *report.Report {
	isItsName := func(name roaming.Name) bool { return slices.Contains(refOf(target).Names(), name) }
	for _, v := range f.versions {
		if v.Origin.ID != target.Origin.ID && slices.ContainsFunc(targetOf(v).Names(), isItsName) {
			return v
		}
	}
	return nil
}

// displaces reports whether a version is a copy that has lost here or is in doubt, and whose original may still stand.
func (f localFamily) displaces(id report.OriginID) bool {
	return f.mixed && id.Producer != f.cloudlet && (id != f.standing.Origin.ID || !f.rival.IsZero())
}

// leadsAway reports whether a version is, or names, one that may stand at another cloudlet.
func (f localFamily) leadsAway(v *report.Report) bool {
	return f.missingTarget(v) != roaming.Ref{} || !v.ReplacedBy.IsZero() || f.displaces(v.Origin.ID) || f.isYieldedCorrection(v)
}

// isYieldedCorrection reports whether a note has ended a correction. Only its claim ties its ID, which a resend has too, to the origin that the winner names.
func (f localFamily) isYieldedCorrection(v *report.Report) bool {
	isItsNote := func(note *report.Report) bool { return !note.ReplacedBy.IsZero() && note.CorrectsOrigin == v.Origin.ID }
	return v.ID != "" && targetOf(v) != roaming.Ref{} && slices.ContainsFunc(f.versions, isItsNote)
}

func (f localFamily) claim(v *report.Report, grown bool, alias report.OriginID) roaming.Claim {
	sender := store.NameOf("", v.Reporter)
	return roaming.Claim{
		Sender: binary.BigEndian.Uint64(sender[:]), Version: refOf(v), Corrects: f.missingTarget(v), ReplacedBy: v.ReplacedBy, Alias: alias,
		Standing:    report.Origin{ID: f.standing.Origin.ID, Latest: f.standing.Origin.Latest},
		StandingKey: refOf(f.standing).Key, Yielded: !f.standing.ReplacedBy.IsZero(), Displaced: f.displaces(v.Origin.ID), Seeks: grown, Rival: f.rival,
	}
}

// maxOutdated is how many of a long family's replaced versions the hubs hear of.
const maxOutdated = 32

// outdated returns a Claim's Outdated, the newest first.
func (f localFamily) outdated() string {
	var sent []family.Version
	for _, v := range f.versions {
		if v.ReplacedBy.IsZero() {
			sent = append(sent, family.VersionOf(v))
		}
	}
	var keys []byte
	for i, standing := range slices.Backward(family.Standing(sent)) {
		if id := sent[i].ID; id != "" && id != sent[standing].ID && id != f.standing.ID && len(keys) < maxOutdated*len(roaming.Key{}) {
			key := store.NameOf(f.standing.Reporter, id)
			keys = append(keys, key[:]...)
		}
	}
	return string(keys)
}

// missedTarget reports whether a correction was saved without a link to its target, although that came first. The target was damaged then.
func (f localFamily) missedTarget() bool {
	for i, v := range f.versions {
		if v.Corrects != 0 {
			continue
		}
		if slices.ContainsFunc(targetOf(v).Names(), func(name roaming.Name) bool { return slices.Contains(f.versions[:i], f.names[name]) }) {
			return true
		}
	}
	return false
}
