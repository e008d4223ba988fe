// Package districttest makes maps of districts for tests.
package districttest

import (
	"fmt"

	"crest/internal/model/district"
	"crest/internal/model/geo"
)

// Strips returns up to ten districts, d0 and so on, from west to east. Each has a width and a height in degrees.
func Strips(n int, south, west, height, width float64) *district.Map {
	var all []district.District
	for i := range n {
		left, right, north := west+float64(i)*width, west+float64(i+1)*width, south+height
		ring := district.Ring{geo.FromDegrees(south, left), geo.FromDegrees(south, right), geo.FromDegrees(north, right), geo.FromDegrees(north, left)}
		all = append(all, district.District{ID: fmt.Sprint("d", i), Name: fmt.Sprint("Strip ", i), Polygons: []district.Polygon{{ring}}})
	}
	m, err := district.New(all)
	if err != nil {
		panic(err)
	}
	return m
}
