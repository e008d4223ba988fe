package tally

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"sync"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/model/district"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
)

// Scheme says which keys each vote counts under: one event of the catalog, or
// else some guards. Sums add up across cloudlets only under the same Scheme.
// It is never changed, and is safe for concurrent use.
type Scheme struct {
	// Entries is the whole scheme in the form that travels.
	Entries entries.Set
	Digest  entries.Digest
	// Events are the catalog's live events. Sums name them by index here.
	Events []catalog.ViewEvent

	view     *catalog.View
	matcher  *catalog.Matcher
	closings []Closing
	divided  guard.Table
	// guardWeight is the most that a vote's value is multiplied by in an event.
	guardWeight uint64
	// filter is nil but in a ranking on demand. centres then follows Events.
	filter  *Filter
	centres []*geo.Point
	// grid is nil unless there are districts.
	grid *district.Grid
	// partOf is the whole scheme's digest if this is a Part, and else zero.
	partOf entries.Digest
	// These are made for the first excerpt or part.
	outline   func() outline
	partIndex func() partIndex
}

// The first byte of an entry says which part of the scheme it belongs to.
const (
	catalogEntry = "c"
	dividedEntry = "d"
	filterEntry  = "f"
	gridEntry    = "g"
	partEntry    = "p"
)

// NewScheme returns the scheme of a catalog and its divided guards. It goes by
// way of the entries, so the centre and the cloudlets build it from the same bytes.
func NewScheme(r *rules.Rules, c *catalog.Catalog, divided guard.Divided) (*Scheme, error) {
	return NewFilteredScheme(r, c, divided, nil)
}

// NewFilteredScheme is NewScheme with a filter, unless that is nil.
func NewFilteredScheme(r *rules.Rules, c *catalog.Catalog, divided guard.Divided, filter *Filter) (*Scheme, error) {
	set := EntriesOf(r, c)
	for _, key := range slices.Sorted(maps.Keys(divided)) {
		set = append(set, string(binary.BigEndian.AppendUint32([]byte(dividedEntry), uint32(key))))
	}
	if filter != nil {
		set = append(set, filterEntry+filter.encode())
	}
	if r.Districts != nil {
		set = append(set, gridEntry+string(r.Districts.Grid().Encode()))
	}
	return ParseScheme(r, set)
}

// EntriesOf returns the entries of a catalog's scheme, without divided guards.
func EntriesOf(r *rules.Rules, c *catalog.Catalog) entries.Set { return entriesOf(c.View(r)) }

func entriesOf(view *catalog.View) (set entries.Set) {
	for _, entry := range view.Entries() {
		set = append(set, catalogEntry+entry)
	}
	return set
}

// ParseScheme builds a scheme from its entries.
func ParseScheme(r *rules.Rules, set entries.Set) (_ *Scheme, err error) {
	s := &Scheme{Entries: set, Digest: set.Digest(), guardWeight: r.MaxWeight()}
	divided := guard.Divided{}
	var viewEntries []string
	for _, entry := range set {
		if rest, ok := strings.CutPrefix(entry, catalogEntry); ok {
			viewEntries = append(viewEntries, rest)
		} else if rest, ok := strings.CutPrefix(entry, dividedEntry); ok && len(rest) == 4 {
			divided[guard.Key(binary.BigEndian.Uint32([]byte(rest)))] = true
		} else if rest, ok := strings.CutPrefix(entry, filterEntry); ok {
			if s.filter, err = parseFilter(rest); err != nil {
				return nil, err
			}
		} else if rest, ok := strings.CutPrefix(entry, gridEntry); ok {
			if s.grid, err = district.ParseGrid([]byte(rest)); err != nil {
				return nil, err
			}
		} else if rest, ok := strings.CutPrefix(entry, partEntry); ok && len(rest) == 8 {
			s.partOf = entries.Digest(binary.BigEndian.Uint64([]byte(rest)))
		} else {
			return nil, wire.ErrMalformed
		}
	}
	view, err := catalog.ParseView(viewEntries)
	if err != nil {
		return nil, err
	}
	s.Events, s.matcher, s.divided = view.Events, catalog.NewMatcher(view, r), divided.Table()
	s.view, s.closings = view, closingsOf(view, r)
	s.outline, s.partIndex = sync.OnceValue(s.newOutline), sync.OnceValue(s.newPartIndex)
	for i := 0; i < len(s.Events) && s.filter != nil; i++ {
		s.centres = append(s.centres, centreOf(&s.Events[i]))
	}
	return s, nil
}

// View returns the part of the catalog that the scheme has.
func (s *Scheme) View() *catalog.View { return s.view }

// Match returns the index of the event that a report belongs to, or -1.
func (s *Scheme) Match(f *feature.Features, site *geo.Point) int {
	return s.matcher.Match(f, site)
}

// IsOf reports whether a report matches the event with an ID.
func (s *Scheme) IsOf(id catalog.ID, f *feature.Features, site *geo.Point) bool {
	event := s.Match(f, site)
	return event >= 0 && s.Events[event].ID == id
}

// Place is Match for a saved report, given where the closings since found it.
func (s *Scheme) Place(f *feature.Features, site *geo.Point, held []catalog.Held) catalog.Placing {
	return s.matcher.Place(f, site, 0, held...)
}

// Guards reports whether a report counts under guards.
func (s *Scheme) Guards(f *feature.Features, site *geo.Point) bool {
	return guard.Guarded(f) && s.admits(f, site, -1) && s.Match(f, site) < 0
}

// WeighDistricts adds a sample's estimate of the sum of each district's guards.
func (s *Scheme) WeighDistricts(sums *[guard.Districts]uint64, sample []Drawn, site *geo.Point) {
	var keys []guard.Key
	for _, d := range sample {
		if !s.Guards(&d.Features, site) {
			continue
		}
		keys = s.divided.Keys(keys[:0], &d.Features)
		for _, key := range keys {
			sums[key.Bucket().District()] += d.Weight * s.guardWeight
		}
	}
}

// InRegion returns a report at its distant pin if that is near some event, and otherwise f itself.
func (s *Scheme) InRegion(f *feature.Features) *feature.Features { return s.matcher.InRegion(f) }

// OnPlaceholder reports whether a report's pin is a known default, and so no place.
func (s *Scheme) OnPlaceholder(f *feature.Features) bool { return s.matcher.OnPlaceholder(f) }
