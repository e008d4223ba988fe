package report

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// Omitted is what a sender gave, and crest does not use.
type Omitted struct {
	// NoFix means a pin at 0, 0.
	NoFix bool
	// Fields are the sorted names of unknown fields that had a value. Report.Unknown has them, but for those that are Dropped.
	Fields, Dropped []string
}

// ParseWithOmitted is Parse for a report that is to be saved. It keeps unknown fields, and tells what goes unused.
func ParseWithOmitted(data []byte) (Report, Omitted, error) {
	r, err := decode(data)
	omitted := Omitted{NoFix: r.AtZero()}
	if r.Normalize(); err == nil {
		omitted.Fields, omitted.Dropped = r.keepUnknown(data)
	}
	return r, omitted, err
}

var knownFields = func() map[string]bool {
	known := map[string]bool{}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[members]()) {
		known[cmp.Or(field.Tag.Get("json"), strings.ToLower(field.Name))] = true
	}
	return known
}()

// keepUnknown fills Unknown with as many fields as fit, the smallest first. It returns the sorted names of all, and of those that do not fit.
func (r *Report) keepUnknown(data []byte) (names, dropped []string) {
	var all map[string]json.RawMessage
	_ = unmarshal(bytes.TrimPrefix(data, []byte("\uFEFF")), &all) // It is an object, or empty.
	maps.DeleteFunc(all, func(name string, value json.RawMessage) bool {
		return knownFields[strings.ToLower(name)] || empty(value)
	})
	names = slices.Sorted(maps.Keys(all))
	var kept []byte
	bySize := func(a, b string) int { return cmp.Compare(len(a)+len(all[a]), len(b)+len(all[b])) }
	for _, name := range slices.SortedStableFunc(slices.Values(names), bySize) {
		quoted, _ := json.Marshal(name) // A string always encodes.
		if member := fmt.Appendf(nil, ",%s:%s", quoted, bytes.ToValidUTF8(all[name], nil)); len(kept)+len(member) < MaxTextBytes {
			kept = append(kept, member...)
		} else {
			dropped = append(dropped, name)
		}
	}
	if slices.Sort(dropped); len(kept) > 0 {
		r.Unknown = "{" + string(kept[1:]) + "}"
	}
	return names, dropped
}
