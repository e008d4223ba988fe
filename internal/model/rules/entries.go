package rules

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
)

// An entry is one of these bytes and then its fields. They rise in the order
// in which FromEntries needs them. A point is two zigzag varints.
const (
	entrySettings   = iota // epoch, window, k, evidence per event, scene, site, and any lead for the fleet and mark of a drill
	entryKind              // position, name, weight, label
	entryKindWord          // the list's number, the kind's name, word
	entrySynonym           // the list's number, name, extent, word (empty for the name itself)
	entryWord              // the list's number, word
	entrySite              // point, producer
	entryMute              // reporter
	entryClosing           // the ruling's seq, and its time in Unix milliseconds
	entryPlace             // as placeList has it
	entryRuledPlace        // the same, with only the aliases that rulings give
	entryCarried           // a run of origins, and the cloudlet that counts it
)

// Entries returns what a cloudlet needs of r, as a sorted set of small byte
// strings, so that a change travels as a set difference. Rulings appear only
// through their effect on the gazetteer, on who is muted and on what is closed.
func (r *Rules) Entries() []string {
	g := r.Gazetteer()
	placeless := r.placelessEntries()
	n := sort.SearchStrings(placeless, string(rune(entryPlace)))
	before := append(make([]string, 0, len(placeless)+g.file.len()+g.ruled.len()), placeless[:n]...)
	return append(g.ruled.appendTo(g.file.appendTo(before)), placeless[n:]...)
}

func (r *Rules) placelessEntries() []string {
	entries := r.CarriedEntries()
	add := func(head wire.Writer, words ...string) {
		for _, word := range words {
			entries = append(entries, string(named(head, word)))
		}
	}
	entries = append(entries, string(settingsEntry(r.Settings)))
	for i, k := range r.Lexicon.Kinds {
		head := wire.Writer{entryKind, byte(i)}
		head.Text(k.Name)
		head.Uint(k.Weight)
		add(head, k.Label)
		for n, list := range k.lists() {
			add(named(wire.Writer{entryKindWord, byte(n)}, k.Name), *list...)
		}
	}
	for n, list := range r.Lexicon.synonyms() {
		for _, s := range *list {
			head := named(wire.Writer{entrySynonym, byte(n)}, s.Name)
			head.Uint(uint64(s.ExtentM))
			add(head, append([]string{""}, s.Words...)...)
		}
	}
	for n, list := range r.Lexicon.lists() {
		add(wire.Writer{entryWord, byte(n)}, *list...)
	}
	for producer, site := range r.Sites {
		add(located(entrySite, site), producer)
	}
	add(wire.Writer{entryMute}, r.Muted()...)
	for _, ruling := range r.InForce() {
		if ruling.closes() {
			w := wire.Writer{entryClosing}
			w.Uint(ruling.Seq)
			w.Int(ruling.At.UnixMilli())
			entries = append(entries, string(w))
		}
	}
	return set(entries)
}

func settingsEntry(s Settings) wire.Writer {
	w := wire.Writer{entrySettings}
	for _, n := range []int64{s.EpochMs, int64(s.Window), int64(s.K), int64(s.EvidencePerEvent), s.SceneM, s.SiteM} {
		w.Int(n)
	}
	if s.FleetLead != 0 || s.Drill {
		w.Uint(uint64(s.FleetLead.Milliseconds()))
	}
	if s.Drill {
		w.Bool(true)
	}
	return w
}

func named(w wire.Writer, name string) wire.Writer {
	w.Text(name)
	return w
}

func located(tag byte, p geo.Point) wire.Writer {
	w := wire.Writer{tag}
	w.Int(int64(p.Lat))
	w.Int(int64(p.Lon))
	return w
}

// FromEntries returns rules that extract, weigh, mute and close as those that gave
// the entries do. Their Version differs.
func FromEntries(entries []string) (*Rules, error) {
	if !slices.IsSorted(entries) {
		entries = set(entries)
	}
	r := &Rules{Sites: map[string]geo.Point{}}
	from := func(tag byte) int { return sort.SearchStrings(entries, string(tag)) }
	for _, entry := range set(slices.Concat(entries[:from(entryPlace)], entries[from(entryRuledPlace+1):])) {
		in := wire.NewReader([]byte(entry))
		if r.addEntry(in); in.End() != nil {
			return nil, malformed(entry)
		}
	}
	file, fileErr := parsePlaces(entries[from(entryPlace):from(entryRuledPlace)])
	ruled, ruledErr := parsePlaces(entries[from(entryRuledPlace):from(entryRuledPlace+1)])
	if err := cmp.Or(fileErr, ruledErr); err != nil {
		return nil, fmt.Errorf("rules entries: %w", err)
	}
	r.Received = newGazetteer(file, ruled)
	if err := r.Validate(); err != nil {
		return nil, fmt.Errorf("rules entries: %w", err)
	}
	return r, nil
}

func malformed(entry string) error {
	return fmt.Errorf("rules entry %.40q: %w", entry, wire.ErrMalformed)
}

func (r *Rules) addEntry(in *wire.Reader) {
	l := &r.Lexicon
	switch in.Byte() {
	case entrySettings:
		if r.Settings != (Settings{}) {
			in.Fail()
		}
		r.Settings = Settings{in.Int(), int(in.Int()), int(in.Int()), uint64(in.Int()), in.Int(), in.Int(), false, 0}
		if in.More() {
			r.Settings.FleetLead = time.Duration(in.UintUpTo(uint64(MaxEpoch.Milliseconds()))) * time.Millisecond
		}
		r.Settings.Drill = in.More() && in.Bool()
	case entryKind:
		if int(in.Byte()) != len(l.Kinds) {
			in.Fail()
		}
		l.Kinds = append(l.Kinds, Kind{Name: in.Text(), Weight: in.Uint(), Label: in.Text()})
	case entryKindWord:
		n := in.Byte()
		if k := l.kind(in.Text()); k != nil {
			addWord(in, k.lists(), n)
		} else {
			in.Fail()
		}
	case entrySynonym:
		addSynonym(in, l.synonyms()[in.UintUpTo(uint64(len(l.synonyms())-1))])
	case entryWord:
		addWord(in, l.lists(), in.Byte())
	case entrySite:
		site := readPoint(in)
		r.Sites[in.Text()] = site
	case entryCarried:
		r.addCarried(in)
	case entryMute:
		r.Rulings = append(r.Rulings, Ruling{Seq: uint64(len(r.Rulings) + 1), By: "hub", Action: Mute, Reporter: in.Text()})
	case entryClosing:
		closing := Ruling{Seq: in.Uint(), By: "hub", Action: Resolve, Events: []string{"any"}}
		closing.At = time.UnixMilli(in.Int())
		r.Rulings = append(r.Rulings, closing)
	default:
		in.Fail()
	}
}

func addWord(in *wire.Reader, lists []*[]string, n byte) {
	if int(n) >= len(lists) {
		in.Fail()
		return
	}
	*lists[n] = append(*lists[n], in.Text())
}

// addSynonym relies on the entries of one name being adjacent.
func addSynonym(in *wire.Reader, list *[]Synonyms) {
	name, extent := in.Text(), int32(in.UintUpTo(maxExtentM))
	if len(*list) == 0 || (*list)[len(*list)-1].Name != name {
		*list = append(*list, Synonyms{Name: name, ExtentM: extent})
	}
	last := &(*list)[len(*list)-1]
	last.Words = append(last.Words, optional(in.Text())...)
}

func optional(word string) []string {
	if word == "" {
		return nil
	}
	return []string{word}
}

func readPoint(in *wire.Reader) geo.Point {
	lat, lon := in.Int(), in.Int()
	if min(lat, lon) < math.MinInt32 || max(lat, lon) > math.MaxInt32 {
		in.Fail()
	}
	return geo.Point{Lat: int32(lat), Lon: int32(lon)}
}
