package apitest

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/district"
	"crest/internal/model/geo"
	"crest/internal/model/plight"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// The districts are squares, in rows from the south-west.
const (
	Districts      = 300
	districtsInRow = 20
	districtSide   = 0.3
	south, west    = 29.5, -93.0
)

// Region is a hub of the region case: 300 districts, "d0" and on, that rank about 1,800 events between them.
// Cloudlet n stands in district n modulo 300.
type Region struct {
	*Hub
	// Dark is how many districts, from the last one down, have lost all their cloudlets.
	Dark int
	// Idle are the cloudlets that get no more reports.
	Idle map[string]bool

	random  *rand.Rand
	events  [Districts][]ranking.Event
	lastID  catalog.ID
	cuts    map[string]uint64
	epochs  int64
	lastSeq uint64
}

// NewRegion returns one that has published nothing.
func NewRegion(t testing.TB, cloudlets int) *Region {
	t.Helper()
	r := &Region{Idle: map[string]bool{}, random: rand.New(rand.NewPCG(3, 0)), cuts: map[string]uint64{}}
	first := rules.Default()
	var features []string
	for d := range Districts {
		lat, lon := corner(d)
		features = append(features, fmt.Sprintf(`{"type": "Feature", "properties": {"id": "d%d", "name": %q}, "geometry": {"type": "Polygon", "coordinates": [[[%[3]f, %[4]f], [%[5]f, %[4]f], [%[5]f, %[6]f], [%[3]f, %[6]f], [%[3]f, %[4]f]]]}}`,
			d, DistrictName(d), lon, lat, lon+districtSide, lat+districtSide))
		for i := range 13 {
			first.Places = append(first.Places, rules.Place{Name: fmt.Sprint(placeName(d+i), " ", d), At: geo.FromDegrees(r.somewhereIn(d))})
		}
	}
	var err error
	first.Districts, err = district.Parse("the districts", []byte(`{"type": "FeatureCollection", "features": [`+strings.Join(features, ",")+`]}`))
	must(t, err)
	first.DistrictK, first.Sites = 10, map[string]geo.Point{}
	for i := range cloudlets {
		first.Sites[fmt.Sprint("p", i)] = geo.FromDegrees(r.somewhereIn(i % Districts))
	}
	r.Hub = newHub(t, first, cloudlets)
	return r
}

// DistrictName returns that of district "dN".
func DistrictName(n int) string {
	first := []string{"Avery", "Belle", "Calder", "Dunmore", "Ellis", "Farrow", "Garnet", "Hollis", "Iberia", "Jasper", "Kendall", "Lamar", "Marion", "Nolan", "Orville", "Pickett", "Quincy", "Rusk", "Sumter", "Tensas"}
	second := []string{"County", "Parish", "Valley", "Hills", "Springs", "Point", "Lake", "Ridge", "Creek", "Falls", "Harbor", "Plains", "Fork", "Bluff", "Landing"}
	return first[n%len(first)] + " " + second[n/len(first)]
}

func corner(district int) (lat, lon float64) {
	return south + districtSide*float64(district/districtsInRow), west + districtSide*float64(district%districtsInRow)
}

func (r *Region) somewhereIn(district int) (lat, lon float64) {
	lat, lon = corner(district)
	return lat + districtSide*(0.05+0.9*r.random.Float64()), lon + districtSide*(0.05+0.9*r.random.Float64())
}

// Advance publishes more epochs. In each, a twelfth of the events give way to new ones, and some of those are announced as splits.
func (r *Region) Advance(epochs int) {
	r.t.Helper()
	for range epochs {
		r.Publish(r.entry(lt.Epoch+r.epochs, r.renewEvents()))
		r.epochs++
	}
}

// Revise publishes a revision of a past epoch that brings in events of the dark districts, and announces them as late.
func (r *Region) Revise(epochsAgo int64) {
	r.t.Helper()
	latest, seq := r.Ledger.Latest(), r.Ledger.LastChange()
	epoch, was := latest.Epoch-epochsAgo, r.events
	late := ranking.Change{Seq: seq + 1, Epoch: epoch, Type: ranking.Belated}
	for d := Districts - r.Dark; d < Districts; d++ {
		e := r.newEvent(d, epoch)
		r.events[d], late.To = append(slices.Clone(was[d][1:]), e), append(late.To, e.ID)
	}
	dark := r.Dark
	r.Dark = 0
	e := r.entry(epoch, []ranking.Change{late})
	e.Ranking.PublishedAt, e.State.Epoch = latest.PublishedAt.Add(time.Minute), latest.Epoch
	r.events, r.Dark = was, dark
	r.Publish(e)
}

func (r *Region) newEvent(d int, epoch int64) ranking.Event {
	kinds := [][2]string{
		{"flood", "Flooding around"}, {"road", "Road blocked at"}, {"power", "Power out around"}, {"tree", "Tree down at"}, {"rescue", "People trapped at"},
		{"water", "Water needed at"}, {"fire", "Fire at"}, {"medical", "Medical emergency at"}, {"gas", "Gas leak at"}, {"communications", "No signal around"}, {"shelter", "Shelter needed at"},
	}
	r.lastID++
	kind, place := kinds[min(r.random.IntN(len(kinds)), r.random.IntN(len(kinds)))], placeName(r.random.IntN(places))
	e := ranking.Event{ID: r.lastID.String(), Reporters: uint64(3 + 12/(0.01+r.random.Float64())/float64(1+d%7)), Cloudlets: 2, Trend: ranking.Steady}
	e.Description = ranking.Description{
		Kind: kind[0], Kinds: kind[:1], Title: kind[1] + " " + place, Place: place, District: fmt.Sprint("d", d), ExtentM: 150,
		Location: &ranking.Location{}, Names: []string{place}, FirstSeen: lt.During(epoch),
	}
	e.Location.Lat, e.Location.Lon = r.somewhereIn(d)
	return e
}

func (r *Region) renewEvents() (changes []ranking.Change) {
	epoch, seq := lt.Epoch+r.epochs, r.Ledger.LastChange()
	for d := range r.events {
		r.events[d] = slices.DeleteFunc(r.events[d], func(ranking.Event) bool { return r.random.IntN(12) == 0 })
		for len(r.events[d]) < 2+d%9 {
			e := r.newEvent(d, epoch)
			if r.epochs > 0 && len(r.events[d]) > 0 && r.random.IntN(4) == 0 {
				whole := r.events[d][0].ID
				changes = append(changes, ranking.Change{Seq: seq + 1 + uint64(len(changes)), Epoch: epoch, Type: ranking.Split, From: []string{whole}, To: []string{whole, e.ID}})
			}
			r.events[d] = append(r.events[d], e)
		}
	}
	return changes
}

func (r *Region) entry(epoch int64, changes []ranking.Change) ledger.Entry {
	e := lt.Next(r.Ledger, epoch)
	rk, known := &e.Ranking, &catalog.Catalog{LastID: r.lastID}
	rk.Producers, rk.Changes, rk.Complete, e.State.Catalog = nil, changes, r.Dark == 0, known
	rk.Totals = map[string]ranking.Total{"flood": {Reports: 31_400, Ranked: 6100}, "road": {Reports: 12_250, Ranked: 1190}, "rescue": {Reports: 8300, Ranked: 400}}
	for d := range r.events {
		own := ranking.District{ID: fmt.Sprint("d", d)}
		for _, event := range r.events[d] {
			id, _ := catalog.ParseID(event.ID) // newEvent gave it
			shape := []catalog.Disc{{Centre: geo.FromDegrees(event.Location.Lat, event.Location.Lon), RadiusM: 150}}
			known.Events = append(known.Events, catalog.Event{ID: id, Kind: event.Kind, Called: event.Place, Shape: shape})
			if event.Score = 4*event.Reporters + r.random.Uint64N(event.Reporters); d < Districts-r.Dark {
				own.Events = append(own.Events, event)
			}
		}
		rk.Events, rk.Districts = append(rk.Events, rank(own.Events)...), append(rk.Districts, own)
	}
	slices.SortFunc(known.Events, func(a, b catalog.Event) int { return cmp.Compare(a.ID, b.ID) })
	rk.Events = rank(rk.Events)[:25]
	for i, member := range r.Ledger.Fleet() {
		var n int
		_, _ = fmt.Sscanf(member.ID, "p%d", &n) // newHub named it
		if own := &rk.Districts[n%Districts]; n%Districts >= Districts-r.Dark {
			rk.Missing = append(rk.Missing, ranking.Missing{ID: member.ID, Reason: ranking.Unreachable, Since: lt.During(lt.Epoch - int64(n%Districts%40))})
			own.Missing = append(own.Missing, member.ID)
			continue
		}
		if !r.Idle[member.ID] {
			r.cuts[member.ID] += uint64(10 + i%20 + r.random.IntN(5))
		}
		rk.Producers = append(rk.Producers, ranking.Producer{ID: member.ID, Cut: r.cuts[member.ID]})
	}
	return e
}

func rank(events []ranking.Event) []ranking.Event {
	slices.SortStableFunc(events, func(a, b ranking.Event) int { return cmp.Compare(b.Score, a.Score) })
	for i := range events {
		events[i].Rank = i + 1
	}
	return events
}

// Pleas commits so many calls of the last twelve hours, each from a house of its own. Few districts have most of them.
func (r *Region) Pleas(count int) {
	r.t.Helper()
	streets := []string{"Elm Street", "Oak Avenue", "Lemon Circle", "Cypress Road", "Harbor Lane", "Mill Road"}
	troubles := []struct {
		text  string
		signs plight.Signs
	}{{"We need help", 0}, {"We are trapped upstairs", plight.Trapped}, {"The water is rising and we cannot get out", plight.Water | plight.Trapped}, {"My father is hurt and cannot walk", plight.Hurt | plight.Frail}}
	for ; count > 0; count -= 50 {
		d := min(r.random.IntN(Districts), r.random.IntN(Districts), r.random.IntN(Districts)) * 7 % Districts
		batch := make([]call.Call, min(count, 50))
		for i := range batch {
			r.lastSeq++
			trouble, house := troubles[r.random.IntN(len(troubles))], fmt.Sprint(r.lastSeq%9000+1, " ", streets[r.random.IntN(len(streets))])
			batch[i] = call.Call{
				Seq: r.lastSeq, Key: r.lastSeq, Received: r.Now().Add(-time.Duration(r.random.Int64N(int64(12 * time.Hour)))), Reporter: fmt.Sprint("device-", r.lastSeq), Kind: "rescue",
				Text: trouble.text + " — " + house, Plight: plight.Plight{Signs: trouble.signs, People: 1 + r.random.Int32N(int32(2+d%9))},
				Where: call.Where{At: geo.FromDegrees(r.somewhereIn(d)), PrecisionM: 20, Place: house, House: strings.ToLower(house)},
			}
		}
		r.Call(fmt.Sprint("p", d), batch...)
	}
}
