package api

import (
	"encoding/xml"
	"html"

	"github.com/peterstace/simplefeatures/geom"
	"github.com/twpayne/go-kml/v3"

	"crest/internal/hub/calls"
	"crest/internal/model/ranking"
)

const kmlType = "application/vnd.google-earth.kml+xml"

func (s *server) callsKML() callsFormat {
	return callsFormat{
		name: "crest-calls.kml", contentType: kmlType,
		head: xml.Header + `<kml xmlns="` + kml.Namespace + `"><Document><name>` + s.titled("crest: calls") + `</name>`, between: "\n", tail: "</Document></kml>\n",
		row: func(row *calls.Row) ([]byte, error) {
			placemark, err := s.placemarkOf(s.markerOfCall(row))
			if err != nil {
				return nil, err
			}
			return xml.Marshal(placemark)
		},
	}
}

func (s *server) encodeKML(r *ranking.Ranking) ([]byte, error) {
	markers := markersOf(r)
	whole := markers[0]
	document := kml.Document(kml.Name(s.titled(whole.name)), kmlDescription(whole))
	for _, m := range markers[1:] {
		placemark, err := s.placemarkOf(m)
		if err != nil {
			return nil, err
		}
		document.Append(placemark)
	}
	data, err := xml.MarshalIndent(kml.KML(document), "", "  ")
	return append([]byte(xml.Header), append(data, '\n')...), err
}

// kmlDescription escapes twice, since a viewer reads a description as HTML.
func kmlDescription(m marker) kml.Element { return kml.Description(html.EscapeString(m.remarks)) }

// placemarkOf draws a wide event's ground as lines, which need no style to leave the map beneath in sight.
func (s *server) placemarkOf(m marker) (kml.Element, error) {
	if !m.real {
		m.name = s.titled(m.name)
	}
	placemark := kml.Placemark(kml.Name(m.name), kmlDescription(m), kml.ExtendedData(kml.Data("id", kml.Value(m.id))))
	if m.at == nil {
		return placemark, nil
	}
	point := kml.Point(kml.Coordinates(kml.Coordinate{Lon: m.at.Lon, Lat: m.at.Lat}))
	if len(m.area) == 0 {
		return placemark.Append(point), nil
	}
	ground, err := outline(m.area)
	parts := kml.MultiGeometry(point)
	for _, ring := range ground.Boundary().Dump() {
		parts.Append(kml.LineString(kml.Coordinates(kmlCoordinates(ring.DumpCoordinates())...)))
	}
	return placemark.Append(parts), err
}

func kmlCoordinates(points geom.Sequence) []kml.Coordinate {
	coordinates := make([]kml.Coordinate, points.Length())
	for i := range coordinates {
		coordinates[i] = kml.Coordinate{Lon: points.GetXY(i).X, Lat: points.GetXY(i).Y}
	}
	return coordinates
}
