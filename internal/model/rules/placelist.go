package rules

import (
	"encoding/binary"
	"slices"
	"sort"
	"strings"

	"crest/internal/base/entries"
	"crest/internal/model/geo"
)

// placeList holds places as their entries, sorted and in one text, so that a very long list
// costs little more than its letters. An entry is its tag, the name, a zero byte, the position,
// and a zero byte before each alias.
type placeList struct {
	text string
	// ends holds where each entry ends in text.
	ends   []uint32
	digest entries.Digest
}

const (
	separator     = "\x00"
	positionBytes = 8
	// signBit is flipped, so that positions sort as their bytes do.
	signBit = 1 << 31
)

// placeLists lets all rules with the same places share them.
var placeLists registry[entries.Digest, placeList]

// noPlaces is the empty list.
var noPlaces = newPlaceList(nil, entries.Set{}.Digest())

func newPlaceList(set entries.Set, digest entries.Digest) *placeList {
	l, end := &placeList{strings.Join(set, ""), make([]uint32, len(set)), digest}, 0
	for i, entry := range set {
		end += len(entry)
		l.ends[i] = uint32(end)
	}
	return l
}

// listPlaces joins the places that have one name and position.
func listPlaces(tag byte, places []Place) *placeList {
	set := make(entries.Set, 0, len(places))
	for _, p := range places {
		if !IsBlank(p.Name) {
			set = append(set, placeEntry(tag, p))
		}
	}
	slices.Sort(set)
	joined := set[:0]
	for _, entry := range set {
		if last := len(joined) - 1; last >= 0 && strings.HasPrefix(joined[last], placeKey(entry)) {
			joined[last] = placeEntry(tag, placeOf(joined[last]+entry[len(placeKey(entry)):]))
		} else {
			joined = append(joined, entry)
		}
	}
	digest := joined.Digest()
	return placeLists.get(digest, func() *placeList { return newPlaceList(joined, digest) })
}

// IsBlank reports whether a name would reach the cloudlets empty, so that they would refuse the whole gazetteer.
// A gazetteer leaves out such a name, since a ledger may hold one.
func IsBlank(name string) bool {
	return strings.TrimSpace(strings.ReplaceAll(name, separator, " ")) == ""
}

func placeEntry(tag byte, p Place) string {
	plain := func(name string) string { return strings.ReplaceAll(name, separator, " ") }
	entry := append(append(make([]byte, 0, 64), tag), plain(p.Name)+separator...)
	entry = binary.BigEndian.AppendUint32(entry, uint32(p.At.Lat)^signBit)
	entry = binary.BigEndian.AppendUint32(entry, uint32(p.At.Lon)^signBit)
	aliases := make([]string, len(p.Aliases))
	for i, alias := range p.Aliases {
		aliases[i] = plain(alias)
	}
	aliases = slices.DeleteFunc(aliases, IsBlank)
	slices.Sort(aliases)
	for _, alias := range slices.Compact(aliases) {
		entry = append(entry, separator+alias...)
	}
	return string(entry)
}

func nameIn(entry string) string { return entry[1 : 1+strings.Index(entry[1:], separator)] }

// placeKey returns an entry without its aliases.
func placeKey(entry string) string { return entry[:1+len(nameIn(entry))+len(separator)+positionBytes] }

func positionIn(entry string) geo.Point {
	key := placeKey(entry)
	at := binary.BigEndian.Uint64([]byte(key[len(key)-positionBytes:]))
	return geo.Point{Lat: int32(uint32(at>>32) ^ signBit), Lon: int32(uint32(at) ^ signBit)}
}

func placeOf(entry string) Place {
	p := Place{Name: nameIn(entry), At: positionIn(entry)}
	if aliases := entry[len(placeKey(entry)):]; aliases != "" {
		p.Aliases = strings.Split(aliases[1:], separator)
	}
	return p
}

// parsePlaces refuses sorted entries unless they are those that listPlaces makes of valid places.
func parsePlaces(set entries.Set) (l *placeList, err error) {
	digest := set.Digest()
	l = placeLists.get(digest, func() *placeList {
		if err = checkPlaces(set); err != nil {
			return nil
		}
		return newPlaceList(set, digest)
	})
	return l, err
}

func checkPlaces(set entries.Set) error {
	for i, entry := range set {
		_, rest, _ := strings.Cut(entry[1:], separator)
		if len(rest) < positionBytes || placeEntry(entry[0], placeOf(entry)) != entry || i > 0 && placeKey(set[i-1]) == placeKey(entry) {
			return malformed(entry)
		}
		if err := placeOf(entry).validate(); err != nil {
			return err
		}
	}
	return nil
}

func (l *placeList) len() int { return len(l.ends) }

func (l *placeList) entry(i int) string {
	if i == 0 {
		return l.text[:l.ends[0]]
	}
	return l.text[l.ends[i-1]:l.ends[i]]
}

func (l *placeList) appendTo(set entries.Set) entries.Set {
	for i := range l.ends {
		set = append(set, l.entry(i))
	}
	return set
}

// from returns the first entry that, after its tag, does not sort before start.
func (l *placeList) from(start string) int {
	return sort.Search(l.len(), func(i int) bool { return l.entry(i)[1:] >= start })
}

// find returns the place with the name and position of another list's entry.
func (l *placeList) find(entry string) (int, bool) {
	key := placeKey(entry)[1:]
	i := l.from(key)
	return i, i < l.len() && strings.HasPrefix(l.entry(i)[1:], key)
}
