package calls

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/district"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

// The border moves now and then, so that a census begins while calls and decisions come.
func TestEachDistrictsCountsAndPagesAreThoseOfItsRows(t *testing.T) {
	defer func(was int) { mostRolled = was }(mostRolled)
	mostRolled = 16
	d, dice := openDesk(t, t.TempDir(), t.TempDir()), rand.New(rand.NewPCG(1, 1))
	defer d.stop()
	origin, noSite := d.from("", 0).At, func(string) *geo.Point { return nil }
	var now *rules.Rules
	for step := range 60 {
		if border := dice.Int64N(5000); step%10 == 0 {
			now = &rules.Rules{Districts: twoBands(origin, border)}
			d.CountsByDistrict(now, noSite, 0)
		}
		d.deliver(d.from(fmt.Sprint("phone-", dice.IntN(20)), 0, func(c *call.Call) {
			c.At, c.PrecisionM, c.Flood = origin.Move(1000*dice.Int64N(6), 0), int32(5*dice.IntN(4)), dice.IntN(8) == 0
			c.Says = []call.Word{call.Danger, call.Danger, call.FollowUp}[dice.IntN(3)]
		}))
		rows := d.rows()
		must(d.Decide(t.Context(), call.Decision{ID: rows[dice.IntN(len(rows))].ID, State: lineStates[dice.IntN(len(lineStates))], By: "ops"}, noon))

		want := map[string]Counts{}
		for _, row := range d.rows() {
			var home string
			if row.Location != nil {
				home = now.Districts.HomeOf(geo.FromDegrees(row.Location.Lat, row.Location.Lon))
			}
			n, open := want[home], row.State == call.Open
			want[home] = Counts{
				Open: n.Open + oneIf(open), Flood: n.Flood + oneIf(open && row.Flood),
				Acknowledged: n.Acknowledged + oneIf(row.State == call.Acknowledged), Closed: n.Closed + oneIf(row.State == call.Closed),
			}
		}
		for began := time.Now(); ; time.Sleep(time.Millisecond) { // the closed rows are counted last
			got := d.CountsByDistrict(now, noSite, time.Hour)
			if maps.DeleteFunc(got, func(_ string, n Counts) bool { return n == Counts{} }); maps.Equal(got, want) {
				break
			} else if time.Since(began) > time.Minute || got["a"].Open != want["a"].Open {
				t.Fatalf("step %d: the counts are %+v, and should be %+v", step, got, want)
			}
		}
		q := Query{States: anyState, Districts: []string{"a", "b"}[dice.IntN(2):][:1], Rules: now, Site: noSite, Order: Order(dice.IntN(3)), Now: noon, Limit: 4}
		byRoll := idsOf(d.list(q))
		if q.Rules = (&rules.Rules{Districts: check(district.New(now.Districts.All()))}); !slices.Equal(byRoll, idsOf(d.list(q))) {
			t.Fatalf("step %d: the roll gives %v, and a scan %v", step, byRoll, idsOf(d.list(q)))
		}
	}
}

// The rules are then as they were, but its calls without a position may be from anywhere.
func TestTheCallsOfACloudletThatMovedAndCameBackAreEveryDistricts(t *testing.T) {
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	site := d.from("", 0).At
	d.deliver(d.from("ana", 0, func(c *call.Call) { c.PrecisionM = 0 }))
	before := &rules.Rules{Sites: map[string]geo.Point{"p1": site}, Districts: twoBands(site, 1000)}
	if rows, counts := d.rows(), d.CountsByDistrict(before, before.Site, time.Hour); len(rows) != 1 || counts["a"].Open != 1 {
		t.Fatalf("before it moves, the counts are %+v", counts)
	}
	q := Query{States: anyState, Districts: []string{"b"}, Rules: new(*before), Site: func(string) *geo.Point { return nil }, Now: noon, Limit: 4}
	if counts, rows := d.CountsByDistrict(q.Rules, q.Site, time.Hour), d.list(q); counts[""].Open != 1 || len(rows) != 1 {
		t.Errorf("the counts are %+v, and the other district lists %d rows", counts, len(rows))
	}
}

// twoBands returns the districts a and b, whose border is so far east of a point.
func twoBands(origin geo.Point, border int64) *district.Map {
	band := func(id string, from, to int64) district.District {
		ring := district.Ring{origin.Move(from, -20_000), origin.Move(to, -20_000), origin.Move(to, 20_000), origin.Move(from, 20_000)}
		return district.District{ID: id, Name: id, Polygons: []district.Polygon{{ring}}}
	}
	return check(district.New([]district.District{band("a", -20_000, border), band("b", border, 20_000)}))
}
