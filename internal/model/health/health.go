// Package health names what can be wrong with a node, and carries a cloudlet's word on that to the hubs.
package health

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
)

// DiskPatience is how long one write may take before its disk counts as hung.
const DiskPatience = 10 * time.Second

// Kind is one thing that can be wrong.
type Kind string

// The kinds.
const (
	DiskHung       Kind = "disk-hung"
	DiskFailing    Kind = "disk-failing"
	DiskFull       Kind = "disk-full"
	CallsStuck     Kind = "calls-stuck"
	CallsWaiting   Kind = "calls-waiting"
	PhotosRefused  Kind = "photos-refused"
	DiskLow        Kind = "disk-low"
	ReportsHeld    Kind = "reports-held"
	MirrorDown     Kind = "mirror-down"
	MirrorBehind   Kind = "mirror-behind"
	Unwitnessed    Kind = "unwitnessed"
	CallsLost      Kind = "calls-lost"
	HistoryLacking Kind = "history-lacking"
	PhotosFailing  Kind = "photos-failing"
	DecisionLost   Kind = "decision-lost"
	SecondCluster  Kind = "second-cluster"
	UpgradeFailed  Kind = "upgrade-failed"
	OtherRelease   Kind = "other-release"
	WebhookFailing Kind = "webhook-failing"
	WebhookInClear Kind = "webhook-in-clear"
	TokenBlind     Kind = "token-blind"
)

// Grave reports whether pleas for help may be refused, or calls may not reach a commander.
func (k Kind) Grave() bool {
	return slices.Contains([]Kind{DiskHung, DiskFailing, DiskFull, CallsLost, CallsStuck}, k)
}

// Trouble is one thing that is wrong with one node.
type Trouble struct {
	Node  string `json:"node"`
	Kind  Kind   `json:"kind"`
	Grave bool   `json:"grave"`
	// Text gives the effect and the remedy, in full sentences.
	Text string `json:"text"`
}

// At returns the trouble of this kind at a node.
func (k Kind) At(node, text string) Trouble { return Trouble{node, k, k.Grave(), text} }

// Sort puts grave troubles first, and those of one kind together.
func Sort(troubles []Trouble) {
	rank := map[bool]int{true: 0, false: 1}
	slices.SortStableFunc(troubles, func(a, b Trouble) int {
		return cmp.Or(rank[a.Grave]-rank[b.Grave], cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Node, b.Node))
	})
}

// atCloudlet has the words for what a cloudlet tells of, so that none can put its own on a board.
var atCloudlet = map[Kind]string{
	DiskHung:      "Its disk does not answer, so it refuses all reports, pleas for help too. Check that disk.",
	DiskFailing:   "Its disk fails writes, so it may refuse any report, pleas for help too. Check that disk and its free space.",
	DiskFull:      "Its disk is full. It refuses reports, and saves pleas for help only while its reserve lasts. Free space there.",
	CallsStuck:    "Life-safety calls have been waiting there for minutes. Raise its budget, or mute a device that floods.",
	CallsWaiting:  "Life-safety calls wait there for its link.",
	PhotosRefused: "Its disk is nearly full, so it refuses reports with photos. Free space there.",
	DiskLow:       "Its disk is filling up. Free space there before photos are refused.",
	ReportsHeld:   "It holds new reports without ranking them. Start its mirror, or free space for the repair of its log.",
	MirrorDown:    "Its mirror is down, so new reports are on one disk only. Check the mirror.",
	MirrorBehind:  "Its mirror cannot take its release, and runs the one before. The cloudlet's log says why.",
	DecisionLost:  "Its record of its staff's decisions is damaged, so the hubs may lack one. Compare its page of calls with this board.",
	Unwitnessed:   "It cannot write its witness, so a loss of reports may go unnoticed. Check the witness's disk.",
}

// Report is what a cloudlet tells its hub of itself, whenever that changes. Each link begins with the zero Report.
type Report struct {
	// Limited is how many reports have lately met the limit on new reporters.
	Limited int
	// WaitingCalls is how many life-safety calls wait for the link.
	WaitingCalls int
	Kinds        []Kind

	Version string
	// Release is the serial of the one that it runs, or 0 for the program that was installed.
	Release int64
	// Mirror is the state of its mirror, or "" if it has none.
	Mirror string
	// Settings is the serial of the lifeline.Settings in force. Site is where it stands, if that is not where its file says.
	Settings int64
	Site     *geo.Point
	Gauges
}

// Gauges are the part of a Report whose changes can wait.
type Gauges struct {
	FreeMB int
	// Errors is how many different warnings and errors it has logged within an hour.
	Errors int
}

// Equal reports whether two reports say the same.
func (r Report) Equal(other Report) bool { return slices.Equal(r.Encode(), other.Encode()) }

// Grave reports whether any of the kinds is.
func (r Report) Grave() bool { return slices.ContainsFunc(r.Kinds, Kind.Grave) }

// Troubles puts the report of a cloudlet into words.
func (r Report) Troubles(cloudlet string) (troubles []Trouble) {
	for _, k := range r.Kinds {
		troubles = append(troubles, k.At(cloudlet, atCloudlet[k]))
	}
	return troubles
}

// The tags of a Report's fields. A new fact takes the next.
const (
	limitedTag = iota + 1
	waitingCallsTag
	kindTag
	versionTag
	mirrorTag
	settingsTag
	siteTag
	freeTag
	errorsTag
	releaseTag
)

// Encode gives a tag, a length and a value for each field that is not zero, and for each kind.
func (r Report) Encode() []byte {
	var w wire.Writer
	field := func(tag byte, value []byte) {
		if len(value) > 0 {
			w.Byte(tag)
			w.Bytes(value)
		}
	}
	count := func(tag byte, n int64) {
		if n > 0 {
			field(tag, binary.AppendUvarint(nil, uint64(n)))
		}
	}
	count(limitedTag, int64(r.Limited))
	count(waitingCallsTag, int64(r.WaitingCalls))
	for _, k := range r.Kinds {
		field(kindTag, []byte(k))
	}
	field(versionTag, []byte(r.Version))
	field(mirrorTag, []byte(r.Mirror))
	count(settingsTag, r.Settings)
	if r.Site != nil {
		field(siteTag, binary.AppendVarint(binary.AppendVarint(nil, int64(r.Site.Lat)), int64(r.Site.Lon)))
	}
	count(freeTag, int64(r.FreeMB))
	count(errorsTag, int64(r.Errors))
	count(releaseTag, r.Release)
	return w
}

// Decode is the reverse of Encode. It passes over the tags and kinds that it does not know.
func Decode(data []byte) (r Report, _ error) {
	in := wire.NewReader(data)
	for in.More() {
		switch tag, value := in.Byte(), in.Bytes(); tag {
		case limitedTag:
			r.Limited = countIn(value)
		case waitingCallsTag:
			r.WaitingCalls = countIn(value)
		case kindTag:
			if k := Kind(value); atCloudlet[k] != "" && !slices.Contains(r.Kinds, k) {
				r.Kinds = append(r.Kinds, k)
			}
		case versionTag:
			r.Version = Printable(string(value), longestWord)
		case mirrorTag:
			r.Mirror = Printable(string(value), longestWord)
		case settingsTag:
			r.Settings = serialIn(value)
		case releaseTag:
			r.Release = serialIn(value)
		case siteTag:
			r.Site = siteIn(value)
		case freeTag:
			r.FreeMB = countIn(value)
		case errorsTag:
			r.Errors = countIn(value)
		}
	}
	return r, in.End()
}

const longestWord = 64

// Printable returns the start of a cloudlet's text, without anything that a terminal would obey.
func Printable(text string, most int) string {
	kept := slices.DeleteFunc([]rune(strings.ToValidUTF8(text, "")), func(r rune) bool { return !unicode.IsPrint(r) })
	return string(kept[:min(len(kept), most)])
}

func countIn(value []byte) int { return int(min(wire.NewReader(value).Uint(), math.MaxInt32)) }

func serialIn(value []byte) int64 { return int64(min(wire.NewReader(value).Uint(), math.MaxInt64)) }

// siteIn returns nil for what is not on earth.
func siteIn(value []byte) *geo.Point {
	in := wire.NewReader(value)
	if site := (geo.Point{Lat: int32(in.Int()), Lon: int32(in.Int())}); in.End() == nil && geo.OnEarth(site.Degrees()) {
		return &site
	}
	return nil
}
