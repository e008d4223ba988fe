// Package tally computes what Step asks about the reports of one cloudlet: how
// heavy they are, a sample of them, and their sums by event and by guard.
package tally

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"strings"
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/plight"
	"crest/internal/model/position"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// Vote is a saved report as Step sees it.
type Vote struct {
	Seq uint64
	// Reporter is a hash of the cloudlet and the sending device.
	Reporter uint64
	// Corrects, unless zero, is the Seq of the reporter's earlier vote that this replaces, with all earlier
	// corrections of that. Reader.Vote gives the one that the report names, and Families the first.
	Corrects uint64
	// Forward, unless zero, is a hash of the text that a report of trouble passes on. The
	// forwards of one text at a cloudlet count once for an event.
	Forward uint64
	// CameMs is set if the report entered this log late, as by hand. It was first saved by that Unix time.
	CameMs int64
	// Precedes is as in report.Report.
	Precedes uint64
	// Aged, if Precedes is set, is how many epochs of its window had passed when it entered this log. Its value is that much lower.
	Aged    uint64
	Roaming Roaming
	// Renewed means that it is a dispute which was saved again, and that Corrects is only its own first entry.
	Renewed bool
	// TextedAt, unless zero, is the Unix time at which the phone network took a text message, or else textedWhenever.
	TextedAt uint64
	feature.Features
}

// textedWhenever is the time of a text that has none. It is later than any other, so no all-clear that may have been sent before it ends it.
const textedWhenever = 1<<35 - 1

// HasExtras reports whether the vote has any of the fields that most lack.
func (v *Vote) HasExtras() bool {
	return v.Corrects|v.Forward|v.Precedes|v.TextedAt != 0 || v.CameMs != 0 || v.Roaming != 0
}

// WriteExtras appends those fields.
func (v *Vote) WriteExtras(w *wire.Writer) {
	w.Uint(v.Corrects)
	if v.Corrects != 0 {
		w.Bool(v.Renewed)
	}
	w.Fixed64(v.Forward)
	w.Int(v.CameMs)
	w.Uint((v.Precedes<<1|min(v.TextedAt, 1))<<roamingBits | uint64(v.Roaming))
	if v.TextedAt != 0 {
		w.Uint(v.TextedAt)
	}
	if v.Precedes != 0 {
		w.Uint(v.Aged)
	}
}

// ReadExtras reads what WriteExtras wrote.
func (v *Vote) ReadExtras(r *wire.Reader) {
	v.Corrects = r.Uint()
	v.Renewed = v.Corrects != 0 && r.Bool()
	v.Forward, v.CameMs, v.TextedAt = r.Fixed64(), r.Int(), 0
	packed := r.Uint()
	v.Precedes, v.Roaming = packed>>roamingBits>>1, Roaming(packed%(1<<roamingBits))
	if isText := packed>>roamingBits&1 != 0; isText {
		v.TextedAt = r.Uint()
	}
	if v.Aged = 0; v.Precedes != 0 {
		v.Aged = r.Uint()
	}
}

// CameBefore reports whether a report that entered the log late was surely first saved before a time.
func (v *Vote) CameBefore(t time.Time) bool { return v.CameMs != 0 && v.CameMs < t.UnixMilli() }

// Reader turns reports into votes under one version of the rules. It is safe
// for concurrent use.
type Reader struct {
	Rules     *rules.Rules
	Extractor *feature.Extractor
	// Vocabulary is the version of the one that the Extractor reads by.
	Vocabulary string
	// OnlyLate is set by OfLate.
	OnlyLate bool
	muted    map[string]bool
	// fleet is a hash of the rules' sites.
	fleet uint64
}

var sitesSeed = maphash.MakeSeed()

// NewReader returns a Reader for the rules.
func NewReader(r *rules.Rules) *Reader { return ReaderBy(r, r.Vocabulary()) }

// ReaderBy returns a Reader that takes its sites, mutes and kinds from r, and
// reads by a vocabulary that may be of other rules.
func ReaderBy(r *rules.Rules, v *rules.Vocabulary) *Reader {
	muted := map[string]bool{}
	for _, reporter := range r.Muted() {
		muted[reporter] = true
	}
	var fleet uint64
	for _, site := range r.Sites {
		fleet += maphash.Comparable(sitesSeed, site)
	}
	return &Reader{Rules: r, Extractor: feature.ExtractorOf(v), Vocabulary: v.Version, muted: muted, fleet: fleet}
}

// Vote reads a report that the producer at site saved. It returns false if the
// reporter is muted, or the report only changes another's photos.
func (r *Reader) Vote(producer string, site *geo.Point, seq uint64, rep *report.Report) (Vote, bool) {
	if r.muted[rep.Reporter] || rep.PhotosOf() != 0 {
		return Vote{}, false
	}
	// A hash that resists collisions, so that no sender can choose an id that
	// takes the place of another's vote.
	identity := make(wire.Writer, 0, 96)
	identity.Text(producer)
	identity.Text(rep.Reporter)
	switch {
	case rep.Reporter != "":
	case rep.Again && rep.Corrects != 0: // It was saved again, and replaces its own first entry.
		identity.Uint(rep.Corrects)
	default:
		identity.Uint(seq)
	}
	hash := sha256.Sum256(identity)
	vote := Vote{Seq: seq, Reporter: binary.BigEndian.Uint64(hash[:]), Corrects: rep.Corrects, Precedes: rep.Precedes, Features: r.Read(site, rep)}
	vote.Roaming = RoamingOf(rep)
	if rep.Again && rep.Corrects != 0 && vote.Stance == feature.Disputing {
		vote.Renewed = rep.CorrectsID == "" && rep.CorrectsOrigin.IsZero()
	}
	if vote.FormerSite != nil && rep.CarriedTo(producer) {
		vote.Features = vote.AsCarried()
	}
	if enteredLate := rep.Precedes != 0; enteredLate && !rep.Origin.Latest.IsZero() {
		vote.CameMs, vote.Aged = rep.Origin.Latest.UnixMilli(), r.Rules.Aged(rep.Origin.ID)
	}
	if strings.HasPrefix(rep.Reporter, call.TextPrefix) {
		vote.TextedAt = textedWhenever
		if sent, err := time.Parse(time.RFC3339, rep.Time); err == nil && sent.Unix() > 0 {
			vote.TextedAt = uint64(sent.Unix())
		}
	}
	if rep.CorrectsID != "" && rep.Corrects == 0 && vote.Over.Sweeps() {
		vote.Stance, vote.Over = feature.Aside, nil // It is of a report that has not come.
	}
	// A newer vocabulary may know kinds that the rules do not have yet.
	if vote.Kinds &= 1<<(len(r.Rules.Lexicon.Kinds)+1) - 1; !vote.Kinds.Has(vote.Kind) {
		vote.Kind, vote.Kinds, vote.Guessed = 0, 0, false
	}
	if !r.Extractor.LivesAtStake(&vote.Features) {
		vote.People, vote.Plight = 0, plight.Plight{}
	}
	if text, ok := feature.Forward(rep.Text); ok && vote.Stance == feature.Happening {
		vote.Forward = max(text, 1)
	}
	return vote, true
}

// Read reads a report as from where its cloudlet stood when it saved it. site is where that stands under the rules.
func (r *Reader) Read(site *geo.Point, rep *report.Report) feature.Features {
	former := (*geo.Point)(rep.FormerSite)
	if former != nil && site != nil && *former == *site {
		former = nil
	}
	f := r.Extractor.ExtractSaved(rep, feature.Where{Site: cmp.Or(former, site), Fleet: r.Rules.Sites}, r.fleet)
	f.FormerSite = former
	return f
}

// Peek reads a report that has just been saved at site, for its receipt. The next two calls of Read then need not.
func (r *Reader) Peek(site *geo.Point, rep *report.Report) (feature.Features, position.Doubt) {
	return r.Extractor.PeekSaved(rep, feature.Where{Site: site, Fleet: r.Rules.Sites}, r.fleet)
}
