package position

import (
	"strings"

	"crest/internal/model/geo"
)

// A plus code (Open Location Code) is pairs of digits in base 20, latitude first,
// of which the first is worth 20 degrees. A plus follows the fourth pair. After the
// fifth, each digit picks one of 5 rows and 4 columns. A short code leaves out the first pairs.
const (
	plusDigits = "23456789cfghjmpqrvwx"
	beforePlus = 8
	pairDigits = 10
)

func plusCode(c cursor, near *geo.Point) (Fix, bool) {
	isCode := func(b byte) bool { return strings.IndexByte(plusDigits, lower(b)) >= 0 }
	head := c.while(isCode)
	if len(head) < 4 || len(head) > beforePlus || len(head)%2 != 0 || !c.take("+") {
		return Fix{}, false
	}
	tail := c.while(isCode)
	code := head + tail
	// "2345+67" is a sum.
	if len(tail) < 2 || len(tail) > 7 || !c.atEnd() || strings.Trim(code, "23456789") == "" {
		return Fix{}, false
	}
	omitted := beforePlus - len(head)
	lat, lon := int64(-90*degree), int64(-180*degree)
	height, width, period := int64(400*degree), int64(400*degree), int64(0)
	for i, b := range []byte(strings.Repeat("2", omitted) + code) {
		switch n := int64(strings.IndexByte(plusDigits, lower(b))); {
		case i >= pairDigits:
			height, width = height/5, width/4
			lat, lon = lat+n/4*height, lon+n%4*width
		case i%2 == 0:
			height /= 20
			lat += n * height
		default:
			width /= 20
			lon += n * width
		}
		if i+1 == omitted {
			period = width
		}
	}
	const unit = degree / geo.UnitsPerDegree
	fix := Fix{
		At:         geo.FromDegrees(float64(lat+height/2)/degree, float64(lon+width/2)/degree),
		PrecisionM: finestM, To: c.i, period: int32(period / unit),
	}
	if fix.Short() && near != nil {
		fix.At = fix.Nearest(*near)
	}
	return fix, geo.OnEarth(fix.At.Degrees()) && (near != nil || !fix.Short())
}
