package report

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// Omitted is what a sender gave, and its report is without.
type Omitted struct {
	// NoFix means a pin at 0, 0.
	NoFix bool
	// Fields are the sorted names of unknown fields that had a value.
	Fields []string
}

// ParseWithOmitted is Parse, and tells what it left out.
func ParseWithOmitted(data []byte) (Report, Omitted, error) {
	r, err := decode(data)
	omitted := Omitted{NoFix: r.AtZero()}
	if r.Normalize(); err == nil {
		omitted.Fields = unknownFields(data)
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

func unknownFields(data []byte) []string {
	var all map[string]json.RawMessage
	_ = unmarshal(bytes.TrimPrefix(data, []byte("\uFEFF")), &all) // It is an object, or empty.
	maps.DeleteFunc(all, func(name string, value json.RawMessage) bool {
		return knownFields[strings.ToLower(name)] || empty(value)
	})
	return slices.Sorted(maps.Keys(all))
}
