package report

import (
	"fmt"

	"crest/internal/model/geo"
)

// Site is where a cloudlet stood. As text it is "LAT, LON".
type Site geo.Point

func (s Site) String() string {
	lat, lon := geo.Point(s).Degrees()
	return fmt.Sprintf("%.5f, %.5f", lat, lon)
}

// MarshalText implements encoding.TextMarshaler.
func (s Site) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Site) UnmarshalText(text []byte) error {
	var lat, lon float64
	if _, err := fmt.Sscanf(string(text), "%f,%f", &lat, &lon); err != nil || !geo.OnEarth(lat, lon) {
		return fmt.Errorf(`%.40q is no position; write one as "29.35, -89.80"`, text)
	}
	*s = Site(geo.FromDegrees(lat, lon))
	return nil
}
