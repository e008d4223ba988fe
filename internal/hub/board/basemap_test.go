package board_test

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"crest/internal/hub/api/apitest"
)

func field(number byte, data ...byte) []byte {
	return append(binary.AppendUvarint([]byte{number<<3 | 2}, uint64(len(data))), data...)
}

// layer returns a vector tile's layer of one named feature.
func layer(name, kind string, shape byte, geometry ...byte) []byte {
	text := func(key, value string) []byte {
		return append(field(3, []byte(key)...), field(4, field(1, []byte(value)...)...)...)
	}
	feature := slices.Concat(field(2, 0, 0, 1, 1), []byte{3 << 3, shape}, field(4, geometry...))
	return field(3, slices.Concat(
		[]byte{15 << 3, 2}, field(1, []byte(name)...), field(2, feature...), text("kind", kind), text("name", "Peñón"), []byte{5 << 3, 0x80, 0x20},
	)...)
}

func zipped(data []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	must(w.Write(data))
	must(0, w.Close())
	return out.Bytes()
}

// directory has one entry, from the first tile on. A run of 0 points to a leaf directory.
func directory(run, length int) []byte {
	var entries []byte
	for _, n := range []int{1, 0, run, length, 1} { // the count; then the ID, run, length and offset + 1
		entries = binary.AppendUvarint(entries, uint64(n))
	}
	return zipped(entries)
}

// ocean returns a PMTiles file, version 3, in which every tile up to zoom 10 is
// water with a road and a town. Like a real extract, it is compressed and has leaf directories.
func ocean() []byte {
	tile := zipped(slices.Concat(
		layer("water", "ocean", 3, 9, 0, 0, 26, 0x80, 0x40, 0, 0, 0x80, 0x40, 0xff, 0x3f, 0, 15),
		layer("roads", "highway", 2, 9, 0, 0x80, 0x30, 10, 0x80, 0x40, 0),
		layer("places", "locality", 1, 9, 0x80, 0x20, 0x80, 0x20),
	))
	const headerBytes, maxZoom = 127, 10
	leaf := directory((1<<(2*maxZoom+2)-1)/3, len(tile))
	root := directory(0, len(leaf))
	header, leaves := []byte("PMTiles\x03"), headerBytes+len(root)
	for _, n := range []int{headerBytes, len(root), leaves, 0, leaves, len(leaf), leaves + len(leaf), len(tile), 0, 1, 1} {
		header = binary.LittleEndian.AppendUint64(header, uint64(n))
	}
	header = append(header, 1, 2, 2, 1, 0, maxZoom) // clustered, gzip for both, vector tiles
	return slices.Concat(header, make([]byte, headerBytes-len(header)), root, leaf, tile)
}

func TestTheBasemapIsDrawnOrItsFaultNamed(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	h.Basemap = filepath.Join(t.TempDir(), "bay.pmtiles")
	write := func(data []byte) {
		if err := os.WriteFile(h.Basemap, data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write(make([]byte, 200))
	b := open(t, h, apitest.ViewerToken)
	b.sees("#map-note", "No basemap")
	b.sees("#map span", "°N")

	write(ocean())
	b.do(chromedp.Reload())
	b.sees("#map-note", "OpenStreetMap")
	b.until("(([red, , blue]) => blue > red + 50)($('canvas.leaflet-tile-loaded').getContext('2d').getImageData(99, 99, 1, 1).data) && !$('.degrees')")
	b.screenshot("basemap.png")
}

// streetMap sets the map up as docs/technicians.md says.
func streetMap(r *rig) {
	hub := r.Hubs[0]
	path := hub.Command[slices.Index(hub.Command, "--config")+1]
	r.check(os.WriteFile(filepath.Join(filepath.Dir(path), "marisol.pmtiles"), ocean(), 0o600))
	r.check(os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), []byte("{"), []byte(`{"basemap": "marisol.pmtiles", `), 1), 0o600))
	hub.Kill()
	hub.Revive()
	r.twoEvents()
	b := r.open(0, "boat", "observer")
	b.sees("#map-note", "OpenStreetMap")
	b.until("$('canvas.leaflet-tile-loaded') && !$('.degrees')")
	b.click(".event a", "Heron School")
	b.until(`$('.heading a[href^="geo:29.210"]') && !$('#view .actions') && $('#file-report').hidden`)
}
