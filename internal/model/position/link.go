package position

import (
	"net/url"
	"regexp"
	"strings"

	"crest/internal/model/geo"
)

// link passes the web address or geo: address that comes next, and returns it.
func (c *cursor) link() string {
	next := *c
	if !next.take("http://", "https://", "www.", "maps.", "geo:", "osm.org/", "openstreetmap.org/", "google.com/", "waze.com/", "plus.codes/") ||
		!isAlphanumeric(next.peek(0)) && strings.IndexByte("-?#", next.peek(0)) < 0 {
		return ""
	}
	// A space after a comma does not end one: "?q=29.47, -89.61".
	for b := next.peek(0); b > ' ' || b == ' ' && next.peek(-1) == ',' && isDigit(next.peek(-2)) && (next.peek(1) == '-' || isDigit(next.peek(1))); b = next.peek(0) {
		next.i++
	}
	link := c.text[c.i:next.i]
	*c = next
	return link
}

const decimal = `(-?\d{1,3}\.\d+)`

// linkForms are the places in a link that hold a position, the surest first: a
// marker comes before the middle of the view. A form with one group holds any notation.
var linkForms = []struct {
	pattern        *regexp.Regexp
	lonFirst, view bool
}{
	{pattern: regexp.MustCompile(`.*!3d` + decimal + `!4d` + decimal)},
	{pattern: regexp.MustCompile(`.*!2m2!1d` + decimal + `!2d` + decimal), lonFirst: true},
	{pattern: regexp.MustCompile(`(?i)[?&]route=[^&#]*;` + decimal + `,` + decimal)},
	{pattern: regexp.MustCompile(`(?i)[?&](?:sp=point|rtp=[^&]*~pos)\.` + decimal + `_` + decimal)},
	{pattern: regexp.MustCompile(`(?i)[?&#]m?lat(?:itude)?=` + decimal + `.*?&m?(?:lon|lng|long|longitude)=` + decimal)},
	{pattern: regexp.MustCompile(`(?i)[?&#]m?(?:lon|lng|long|longitude|x)=` + decimal + `.*?&(?:m?lat(?:itude)?|y)=` + decimal), lonFirst: true},
	{pattern: regexp.MustCompile(`(?i)(?:yandex\..*[?&](?:pt|ll)|arcgis\..*[?&](?:marker|center))=` + decimal + `[,;]` + decimal), lonFirst: true},
	{pattern: regexp.MustCompile(`(?i)[?&](?:q|query|daddr|destination|coordinate|where1|to|pin|markers?)=(?:loc:|ll\.|@|\()?([^&(]+)`)},
	{pattern: regexp.MustCompile(`(?i)/(?:place|search|dir/[^/]*|plus\.codes)/([^/@?]+)`)},
	{pattern: regexp.MustCompile(`(?i)^(?:geo:|plus\.codes/)([^;?]+)`)},
	{pattern: regexp.MustCompile(`(?i)(?:(?:apple|waze)\..*[?&]ll=|[?&](?:latlng|viewpoint)=|/l/)` + decimal + `,` + decimal)},
	{pattern: regexp.MustCompile(`(?i)[?&](?:ll|sll|cp|center|map)=` + decimal + `[,~]` + decimal), view: true},
	{pattern: regexp.MustCompile(`(?:@|map=[\d.]+/|#[\d.]+/)` + decimal + `[,/]` + decimal), view: true},
}

var (
	// The middle of a route is at neither end.
	route = regexp.MustCompile(`(?i)/dir/|/directions|[?&](?:rtp|saddr)=`)
	// A view's scale is a level of zoom, or the metres that it shows.
	viewZoom   = regexp.MustCompile(`(?i),(\d+)(?:\.\d+)?z|(?:[?&](?:z|zoom|lvl|level)=|map=|#)(\d+)(?:\.\d+)?(?:[&/#]|$)`)
	viewMetres = regexp.MustCompile(`\d,(\d{1,6})\d*m\b`)
)

// viewM returns how far from the middle of a link's view its subject may be.
func viewM(link string) int32 {
	const closestM, unknownM, worldM = 100, 1000, 6_400_000
	if zoom := viewZoom.FindStringSubmatch(link); zoom != nil {
		return max(int32(worldM)>>statedM(zoom[1]+zoom[2], 0), closestM)
	}
	if shown := viewMetres.FindStringSubmatch(link); shown != nil {
		return max(statedM(shown[1], 0)/4, closestM)
	}
	return unknownM
}

var uncertainty = regexp.MustCompile(`(?i)^geo:.*;u=(\d+)`)

// maxLinkBytes is as much of a link as is read.
const maxLinkBytes = 1000

// inLink finds the position in a link. A shortened link holds none.
func inLink(link string, near *geo.Point) (Fix, bool) {
	link = strings.TrimRight(link[:min(len(link), maxLinkBytes)], ".,;:!?)>")
	if !strings.ContainsAny(link, ",+%=#!") {
		return Fix{}, false
	}
	if plain, err := url.PathUnescape(link); err == nil {
		link = plain
	}
	for _, form := range linkForms {
		parts := form.pattern.FindStringSubmatch(link)
		if parts == nil || form.view && route.MatchString(link) {
			continue
		}
		if form.lonFirst {
			parts[1], parts[2] = parts[2], parts[1]
		}
		if fix, ok := inLinkField(strings.Join(parts[1:], ", "), near); ok {
			if form.view {
				fix.View, fix.PrecisionM = true, max(fix.PrecisionM, viewM(link))
			}
			if u := uncertainty.FindStringSubmatch(link); u != nil {
				fix.PrecisionM = statedM(u[1], fix.PrecisionM)
			}
			return fix, true
		}
	}
	return Fix{}, false
}

// inLinkField reads a field of a link, in which a plus may stand for a space.
func inLinkField(field string, near *geo.Point) (Fix, bool) {
	if fix, ok := plusCode(cursor{text: field}, near); ok {
		return fix, true
	}
	c := cursor{text: strings.ReplaceAll(field, "+", " ")}
	if p, ok := c.pair(); ok && p.step <= minute && !p.loose {
		return p.fix(near)
	}
	return Fix{}, false
}
