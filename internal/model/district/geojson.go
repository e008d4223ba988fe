package district

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/gosimple/unidecode"
	"github.com/peterstace/simplefeatures/geom"

	"crest/internal/base/jsonfile"
	"crest/internal/model/geo"
)

// MaxFileBytes is the largest GeoJSON file that is read.
const MaxFileBytes = 256 << 20

var notInID = regexp.MustCompile(`[^a-z0-9]+`)

// These are the properties that give an ID and a name, the first that has a value. Those after the
// plain one are the US Census Bureau's, and the UN's for each level of administration, the finest first.
var (
	idKeys   = patterns(`id`, `geoid\d*`, `fips`, `adm4_pcode`, `adm3_pcode`, `adm2_pcode`, `adm1_pcode`)
	nameKeys = patterns(`name`, `name\d+`, `adm4_(..|name)`, `adm3_(..|name)`, `adm2_(..|name)`, `adm1_(..|name)`)
)

func patterns(keys ...string) (all []*regexp.Regexp) {
	for _, key := range keys {
		all = append(all, regexp.MustCompile(`(?i)^`+key+`$`))
	}
	return all
}

type feature struct {
	ID         any             `json:"id"`
	Properties map[string]any  `json:"properties"`
	Geometry   json.RawMessage `json:"geometry"`
}

// Read reads the GeoJSON file at path.
func Read(path string) (*Map, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, MaxFileBytes+1))
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// Parse reads a FeatureCollection of polygons with the properties id and name. Features with the
// same id and name are parts of one district. An error starts with path.
func Parse(path string, data []byte) (*Map, error) {
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("%s: it is over %d MB; simplify the borders", path, MaxFileBytes>>20)
	}
	if !utf8.Valid(data) {
		return nil, fmt.Errorf("%s: it is not UTF-8 text; export the layer as GeoJSON in UTF-8", path)
	}
	var file struct {
		Type     string    `json:"type"`
		Features []feature `json:"features"`
		feature
		// CutShort is set by an ArcGIS server, here or among the properties.
		CutShort bool `json:"exceededTransferLimit"`
	}
	if err := jsonfile.Decode(path, data, &file); err != nil {
		return nil, err
	}
	if file.Type == "Feature" {
		file.Features = []feature{file.feature}
	} else if file.Type != "FeatureCollection" {
		return nil, fmt.Errorf("%s: its type is %.40q, not FeatureCollection; export the layer as GeoJSON", path, file.Type)
	}
	if file.CutShort || file.Properties["exceededTransferLimit"] == true {
		return nil, fmt.Errorf("%s: its server left out some features (exceededTransferLimit); download the whole layer", path)
	}
	var districts []District
	var firsts []feature
	for i, f := range file.Features {
		d, err := f.district()
		if err != nil {
			return nil, fmt.Errorf("%s: feature %d: %w", path, i+1, err)
		}
		switch at := slices.IndexFunc(districts[:min(len(districts), MaxDistricts)], func(e District) bool { return e.ID == d.ID && e.Name == d.Name }); {
		case at < 0:
			districts, firsts = append(districts, d), append(firsts, f)
		case f.id() == "" && !reflect.DeepEqual(f.Properties, firsts[at].Properties):
			return nil, fmt.Errorf("%s: feature %d: another is called %.80q too; give each a property \"id\", which is the same only for parts of one district", path, i+1, d.Name)
		case f.property(nameKeys) == "" && f.otherLabel(firsts[at]) != "":
			return nil, fmt.Errorf("%s: feature %d: another has the id %.80q too, and another %.80q; call that property \"name\" and give each district its own \"id\", or give parts of one district one \"name\"",
				path, i+1, d.ID, f.otherLabel(firsts[at]))
		default:
			districts[at].Polygons = append(districts[at].Polygons, d.Polygons...)
		}
	}
	m, err := New(districts)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

// ofAPart matches the properties that a map program gives each polygon.
var ofAPart = regexp.MustCompile(`(?i)^(fid|objectid\w*|shape\w*|area|perimeter)$`)

// otherLabel returns a property by which two features may be different districts, or nothing.
func (f feature) otherLabel(other feature) string {
	for _, key := range slices.Sorted(maps.Keys(f.Properties)) {
		if !ofAPart.MatchString(key) && !reflect.DeepEqual(f.Properties[key], other.Properties[key]) {
			return key
		}
	}
	return ""
}

func (f feature) id() string {
	// A feature's own id that is a number counts rows, and changes when the layer is saved again.
	own, _ := f.ID.(string)
	return cmp.Or(f.property(idKeys), own)
}

func (f feature) district() (District, error) {
	id, name := f.id(), f.property(nameKeys)
	d := District{ID: cmp.Or(id, name), Name: cmp.Or(name, id)}
	if d.ID == "" {
		return d, fmt.Errorf("it has no property \"name\" or \"id\"; rename one of %.40q", slices.Sorted(maps.Keys(f.Properties)))
	}
	if !validID.MatchString(d.ID) {
		d.ID = strings.Trim(notInID.ReplaceAllString(strings.ToLower(unidecode.Unidecode(d.ID)), "-"), "-")
	}
	if len(f.Geometry) == 0 || string(f.Geometry) == "null" {
		return d, fmt.Errorf("%.80q has no geometry", d.Name)
	}
	// Real borders often touch or cross themselves, which does a count of crossings no harm.
	shape, err := geom.UnmarshalGeoJSON(f.Geometry, geom.NoValidate{})
	if err == nil {
		d.Polygons, err = polygonsOf(shape)
	}
	if err != nil {
		return d, fmt.Errorf("%.80q: %w", d.Name, err)
	}
	return d, nil
}

// property returns the value of the first of some keys that has one. Of a key's spellings, lower case goes first.
func (f feature) property(keys []*regexp.Regexp) string {
	own := slices.Sorted(maps.Keys(f.Properties))
	for _, key := range keys {
		for _, k := range slices.Backward(own) {
			if key.MatchString(k) && textOf(f.Properties[k]) != "" {
				return textOf(f.Properties[k])
			}
		}
	}
	return ""
}

func textOf(value any) string {
	if number, ok := value.(float64); ok {
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
	text, _ := value.(string)
	return strings.Join(strings.Fields(text), " ")
}

// polygonsOf ignores the points and lines that clipping leaves beside polygons.
func polygonsOf(shape geom.Geometry) (polygons []Polygon, err error) {
	for _, piece := range shape.Dump() {
		if !piece.IsPolygon() || piece.IsEmpty() {
			continue
		}
		var polygon Polygon
		for _, points := range piece.MustAsPolygon().Coordinates() {
			ring, err := ringOf(points)
			if err != nil {
				return nil, err
			}
			polygon = append(polygon, ring)
		}
		polygons = append(polygons, polygon)
	}
	if len(polygons) == 0 {
		return nil, fmt.Errorf("its %s encloses no ground; give a Polygon or MultiPolygon", shape.Type())
	}
	return polygons, nil
}

func ringOf(points geom.Sequence) (ring Ring, err error) {
	for i := range points.Length() {
		p, next := points.GetXY(i), points.GetXY((i+1)%points.Length())
		switch {
		case geo.OnEarth(p.Y, p.X):
		case geo.OnEarth(p.X, p.Y):
			return nil, fmt.Errorf("[%g, %g] seems to have its latitude first; GeoJSON puts the longitude first", p.X, p.Y)
		default:
			return nil, fmt.Errorf("[%.10g, %.10g] is not in degrees; export the layer in WGS 84 (EPSG:4326)", p.X, p.Y)
		}
		if geo.OnEarth(next.Y, next.X) && math.Abs(p.X-next.X) > 180 {
			return nil, errors.New("its border crosses the 180th meridian; cut it there into two polygons")
		}
		ring = append(ring, geo.FromDegrees(p.Y, p.X))
	}
	ring = slices.Compact(ring)
	if last := len(ring) - 1; last > 0 && ring[last] == ring[0] {
		ring = ring[:last]
	}
	return ring, nil
}
