package table

import (
	"bytes"
	stdjson "encoding/json"
	"errors"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/segmentio/encoding/json"
)

var errNotObject = errors.New("not a complete JSON object")

// isJSON leaves long texts to the slower check, which limits how deeply they nest.
func isJSON(data []byte) bool {
	const long = 20_000
	if len(data) > long {
		return stdjson.Valid(data)
	}
	return json.Valid(data)
}

// flattener is the memory that reading an object takes.
type flattener struct {
	// text is the object, which its values are parts of, and data a copy for the tokenizer.
	text       string
	data, path []byte
	open       []level
	// shapes names the GeoJSON objects met, each with a closing dot.
	shapes []string
	// known spares the matcher's lock.
	known map[string]*column
}

// level is an object or list that has been opened.
type level struct {
	// path is the length of its own name.
	path int
	list bool
	// inList is true of an object inside a list, and of all that it holds.
	inList bool
	items  int
}

// wrappers hold a GeoJSON or ArcGIS feature's columns.
var wrappers = [][]byte{[]byte("properties."), []byte("attributes.")}

// flatten lists an object's values. One in a nested object is named like
// "location.lat". Those in lists, however deep, make one List for each name.
func (d *decoder) flatten(object string) error {
	f := &d.object
	if f.text, f.data = object, append(f.data[:0], object...); !isText(object) {
		return errNotText
	}
	if !strings.HasPrefix(object, "{") || !isJSON(f.data) {
		return errNotObject
	}
	f.path, f.open, f.shapes = f.path[:0], f.open[:0], f.shapes[:0]
	for t := json.NewTokenizer(f.data); t.Next(); {
		var top level
		if len(f.open) > 0 {
			top = f.open[len(f.open)-1]
		}
		switch t.Delim {
		case ':', ',':
		case '{', '[':
			f.open = append(f.open, level{path: len(f.path), list: t.Delim == '[', inList: top.inList || top.list && t.Delim == '{'})
		case '}', ']':
			f.path, f.open = f.path[:top.path], f.open[:len(f.open)-1]
		default:
			if t.IsKey {
				if f.path = f.path[:top.path]; top.path > 0 {
					f.path = append(f.path, '.')
				}
				f.path = append(f.path, t.String()...)
				continue
			}
			d.value(t, &f.open[len(f.open)-1])
		}
	}
	if err := d.matcher.overflow(); err != nil {
		return err
	}
	for _, owner := range f.shapes {
		d.locate(owner)
	}
	return nil
}

// value adds the token under the current path.
func (d *decoder) value(t *json.Tokenizer, in *level) {
	name := d.object.path
	// A list of that name, as Open311 has, is no wrapper.
	wrapped := len(d.object.open) > 1 && !d.object.open[1].list
	for _, wrapper := range wrappers {
		if wrapped {
			name = bytes.TrimPrefix(name, wrapper)
		}
	}
	if owner, ok := bytes.CutSuffix(name, []byte("type")); ok && string(d.object.path) != "properties.type" && geoJSONType.Match(t.Value) {
		d.object.shapes = append(d.object.shapes, string(owner))
		return
	}
	const planar = 2 // An altitude is left out.
	coordinate := in.list && bytes.HasSuffix(name, []byte("coordinates"))
	if in.items++; coordinate && in.items > planar || len(name) > maxNameBytes {
		return
	}
	c := d.column(name, in.inList)
	if len(c.meanings) == 0 && !coordinate && !d.matcher.schema.Whole {
		return
	}
	var text string
	end := len(d.object.text) - t.Remaining()
	switch raw := d.object.text[end-len(t.Value) : end]; {
	case t.Value.Null():
	case !t.Value.String():
		text = raw
	case strings.IndexByte(raw, '\\') < 0:
		text = raw[1 : len(raw)-1]
	default:
		text = string(t.String())
	}
	if !in.list && !in.inList {
		d.found = append(d.found, Cell{Text: text, column: c})
	} else if i := d.find(c.name); i >= 0 {
		d.found[i].List = append(d.found[i].List, text)
	} else if !t.Value.Null() {
		d.found = append(d.found, Cell{List: []string{text}, column: c})
	}
}

func (d *decoder) column(name []byte, inList bool) *column {
	c := d.object.known[string(name)]
	if c == nil {
		if c = d.matcher.column(string(name), inList); d.object.known == nil {
			d.object.known = map[string]*column{}
		}
		d.object.known[c.name] = c
	}
	return c
}

// find returns the position of the last member with a name, or -1.
func (d *decoder) find(name string) int {
	for i, m := range slices.Backward(d.found) {
		if m.column.name == name {
			return i
		}
	}
	return -1
}

var geoJSONType = regexp.MustCompile(`^(?i)"(Feature|(Feature|Geometry)Collection|(Multi)?(Point|LineString|Polygon))"$`)

// locate replaces a GeoJSON geometry with the "lat" and "lon" of its middle. One that
// is more than a point gets an "accuracy" too.
func (d *decoder) locate(owner string) {
	i := d.find(owner + "coordinates")
	if i < 0 {
		return
	}
	d.found[i].column.replaced.Store(true)
	lat, lon, reachM := middle(d.found[i].List)
	named := func(name string, n float64) Cell {
		return Cell{Text: strconv.FormatFloat(n, 'f', -1, 64), OfShape: true, column: d.column([]byte(owner+name), false)}
	}
	d.found[i] = named("lat", lat)
	d.found = append(d.found, named("lon", lon))
	if reachM > 0 {
		d.found = append(d.found, named("accuracy", reachM))
	}
}

// middle takes a shape's longitudes and latitudes in turn. It returns the middle of
// their box, and the metres from there to its corners. They are NaN if one is no number.
func middle(coordinates []string) (lat, lon, reachM float64) {
	const metresPerDegree = 111_195
	low, high := [2]float64{math.Inf(1), math.Inf(1)}, [2]float64{math.Inf(-1), math.Inf(-1)}
	for j, text := range coordinates {
		n, ok := Number(text)
		if !ok {
			n = math.NaN()
		}
		low[j%2], high[j%2] = min(low[j%2], n), max(high[j%2], n)
	}
	if high[0]-low[0] > 180 && high[0] <= 180 { // It crosses the date line.
		low[0], high[0] = 180, 180
	}
	lon, lat = (low[0]+high[0])/2, (low[1]+high[1])/2
	return lat, lon, math.Ceil(math.Hypot((high[0]-lon)*math.Cos(lat*math.Pi/180), high[1]-lat) * metresPerDegree)
}
