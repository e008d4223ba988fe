package learn

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

type scenario struct {
	name   string
	places []rules.Place
	crowds []crowd
}

var (
	shelter  = at(-2000, 500)
	farTown  = at(30_000, 9000)
	bridge   = crowd{event: "bridge", n: 30, text: "Pelican Bridge collapsed", at: at(0, 0), scatterM: 30}
	gazette  = []rules.Place{{Name: "Pelican Bridge", Aliases: []string{"Old Span"}, At: *at(0, 0)}, {Name: "Puerto Lindo", At: *at(900, 900)}}
	troubles = "roof gone|need insulin|no power since Monday|house flooded|need drinking water|tree on the car|trapped upstairs"
)

func tenFragments() (crowds []crowd) {
	names := []string{"Rusty Swing", "Old Hump", "La Joroba", "#TollSpan", "Big Ferrand", "El Arco Viejo", "Grey Mabel", "#Stiltway", "Long Tom", "La Flaca"}
	ring := [][2]int64{{100, 0}, {81, 59}, {31, 95}, {-31, 95}, {-81, 59}}
	for i, name := range names {
		sign, site := int64(1-i/5*2), at(int64(i)*900-4000, 3000)
		pinned := crowd{event: "bridge", n: 8, text: "bridge down at " + name, at: at(sign*ring[i%5][0], sign*ring[i%5][1]), scatterM: 25, site: site}
		crowds = append(crowds, pinned, crowd{event: "bridge", n: 3, text: pinned.text, site: site})
	}
	return crowds
}

// needsAt returns one building's three troubles, among other scenes that have just one of them.
func needsAt(place string) []crowd {
	crowds := slices.Concat(distant(6, 5000, "no power at Pump N"), distant(6, -5000, "flooding at Depot N"))
	for _, text := range []string{"no power", "flooding", "people need oxygen"} {
		crowds = append(crowds, crowd{event: "building", n: 30, text: text + place, at: at(0, 0), scatterM: 15})
	}
	return crowds
}

var mustMerge = []scenario{
	{name: "needs at a building that other scenes lack", crowds: needsAt(" at Belmont Hospital")},
	{name: "needs at an address", crowds: needsAt(" at 1420 Calloway Street")},
	{name: "needs at a building that nobody names", crowds: needsAt("")},
	{name: "one report with a name", crowds: []crowd{{event: "a", n: 1, text: "Pelican Bridge is down"}}},
	{name: "one report with a name and a pin", crowds: []crowd{{event: "a", n: 1, text: "Pelican Bridge is down", at: at(0, 0)}}},
	{name: "an address in lower case", crowds: []crowd{{event: "a", n: 9, text: "fire at 88 willow way|fire at 88 Willow Way"}}},
	{name: "one tag and a pin", crowds: []crowd{{event: "a", n: 1, tags: []string{"fire"}, at: at(0, 0)}}},
	{name: "one unknown tag and a pin", crowds: []crowd{{event: "a", n: 1, tags: []string{"zorblat"}, at: at(0, 0)}}},
	{name: "two languages", crowds: []crowd{bridge, {event: "bridge", n: 20, text: "puente Pelícano caído", at: at(80, 0)}}},
	{name: "spellings and hashtags without pins", crowds: []crowd{
		bridge, {event: "bridge", n: 20, text: "Pelicn Bridge is down|bridge down #PelicanBridge|se cayó el #PuentePelicano|pelican bridge collapsed"},
	}},
	{name: "no pins at all", crowds: []crowd{
		{event: "bridge", n: 30, text: "Pelican Bridge collapsed|puente Pelícano caído|Pelicn Bridge is down|bridge down #PelicanBridge"},
		{event: "school", n: 20, text: "fire at Cypress School|incendio en la escuela Cypress"},
		{event: "market", n: 10, text: "fire at Cypress Market"},
	}},
	{name: "a hashtag ties two names without pins", crowds: []crowd{
		{event: "a", n: 12, text: "fire at Cypress School|fire at Cypress School #BigRedOne|fire #BigRedOne"},
	}},
	{name: "ten fragments", crowds: tenFragments()},
	{name: "coarse fixes", crowds: []crowd{bridge, {event: "bridge", n: 15, text: "the bridge collapsed|Pelican Bridge is down", at: at(0, 0), scatterM: 500, accuracyM: 1200}}},
	{name: "only coarse fixes", crowds: []crowd{{event: "a", n: 20, text: "fire, lots of smoke", at: at(0, 0), scatterM: 200, accuracyM: 500}}},
	{name: "a nickname from the shelter", crowds: []crowd{
		bridge, {event: "bridge", n: 3, text: "bridge down at Rusty Swing", at: at(0, 0), scatterM: 30},
		{event: "bridge", n: 15, text: "bridge down at Rusty Swing", at: shelter}, {event: "bridge", n: 5, text: "Rusty Swing is gone"},
	}},
	{name: "the gazetteer ties names to pins", places: gazette, crowds: []crowd{
		{event: "a", n: 10, text: "the bridge collapsed", at: at(40, 0), scatterM: 30}, {event: "a", n: 10, text: "Pelican Bridge is down|bridge down at Old Span"},
	}},
	{name: "worse fixes just outside a shelter", crowds: []crowd{
		bridge, {event: "bridge", n: 300, text: bridge.text + "|bridge down at Rusty Swing", at: farTown, site: farTown, scatterM: 70, accuracyM: 50},
		{event: "bridge", n: 4, text: "bridge down at Rusty Swing", at: at(0, 0), scatterM: 30},
	}},
	{name: "an evacuated town", crowds: evacuees()},
	{name: "wrong pins", crowds: []crowd{bridge, {event: "bridge", n: 5, text: "Pelican Bridge is down", at: at(0, 0), scatterM: 2500}}},
	{name: "cloudlets far away", crowds: []crowd{bridge, {event: "bridge", n: 10, text: "Pelican Bridge is down", site: farTown}}},
	{name: "related kinds", crowds: []crowd{bridge, {event: "bridge", n: 20, text: "road closed|Route 9 is blocked", at: at(60, 20), scatterM: 30}}},
	{name: "related kinds with a few odd names", crowds: []crowd{
		{event: "a", n: 150, text: "building collapsed at Cypress School", at: at(0, 0), scatterM: 30},
		{event: "a", n: 5, text: "building collapsed at Old Brick", at: at(0, 0), scatterM: 30},
		{event: "a", n: 150, text: "people trapped at Cypress School", at: at(0, 0), scatterM: 30},
		{event: "a", n: 5, text: "people trapped at Las Aulas", at: at(0, 0), scatterM: 30},
		{event: "b", n: 150, text: "building collapsed at Heron Market", at: at(3000, 0), scatterM: 30},
	}},
	{name: "wide with a name", crowds: []crowd{{event: "a", n: 80, text: "flooding in Heron Flats|street flooded", at: at(0, 0), scatterM: 450}}},
	{name: "wide with landmarks on it", crowds: []crowd{
		{event: "a", n: 650, text: "no drinking water in Crab Ward|no drinking water", at: at(0, 0), scatterM: 350},
		{event: "a", n: 25, text: "no drinking water at Cedar Motel", at: at(0, -450), scatterM: 130},
		{event: "a", n: 25, text: "no drinking water at Crab Towers", at: at(400, 0), scatterM: 130},
		{event: "b", n: 30, text: "fire at Cypress School", at: at(5000, 0), scatterM: 40},
		{event: "c", n: 30, text: "fire at Heron Market", at: at(5000, 2000), scatterM: 40},
		{event: "d", n: 30, text: "fire at Ibis Church", at: at(5000, 4000), scatterM: 40},
		{event: "e", n: 30, text: "fire at Tarpon Library", at: at(5000, 6000), scatterM: 40},
	}},
	{name: "wide without a name", crowds: []crowd{{event: "a", n: 300, text: "flooding", at: at(0, 0), scatterM: 300}}},
	{name: "loose without a name", crowds: []crowd{{event: "a", n: 20, text: "fire", at: at(0, 0), scatterM: 90}}},
	{name: "wide and thin without a name", crowds: []crowd{{event: "a", n: 60, text: "flooding", at: at(0, 0), scatterM: 300}}},
	{name: "a word of the landmark", crowds: []crowd{bridge, {event: "bridge", n: 20, text: "bridge down at old Pelican|#PelicanDown bridge out"}}},
	{name: "an unknown kind without pins", crowds: []crowd{{event: "a", n: 12, text: "at Finch Wharf", tags: []string{"zorblat"}}}},
	{name: "neighbouring cells", crowds: []crowd{
		{event: "a", n: 20, text: bridge.text, at: degrees(29.31, -89.92)}, {event: "a", n: 12, text: bridge.text + "|the bridge is down", at: degrees(29.32, -89.93)},
	}},
	{name: "long", crowds: []crowd{{event: "a", n: 90, text: "Elm Canal is flooding|flooded here", at: at(0, 0), to: at(3500, 1000), scatterM: 40}}},
	{name: "long without a name", crowds: []crowd{{event: "a", n: 200, text: "flooding", at: at(0, 0), to: at(2000, 500), scatterM: 40}}},
	{name: "an unknown word", crowds: []crowd{{event: "a", n: 12, text: "zorblat everywhere|there is a zorblat here", at: at(0, 0), scatterM: 30}}},
	{name: "an unknown kind with many names", crowds: []crowd{
		{event: "a", n: 60, text: "at Finch Wharf|at Rusty Swing|at Old Hump|at La Joroba|at Grey Mabel|at Long Tom", at: at(0, 0), scatterM: 30},
	}},
	{name: "an unknown tag at a known event", crowds: []crowd{bridge, {event: "bridge", n: 10, tags: []string{"zorblat"}, at: at(0, 0), scatterM: 30}}},
	{name: "a nameless event at the shelter", crowds: []crowd{{event: "a", n: 20, text: "fire", at: shelter}}},
	{name: "rounded pins beside good ones", crowds: []crowd{
		{event: "a", n: 30, text: "fire", at: at(0, 0), scatterM: 30}, {event: "a", n: 8, text: "fire", at: degrees(29.31, -89.92)},
	}},
	{name: "many needs at one building", crowds: atNursingHome(3, "no power", "water rising", "need oxygen", "need diesel", "need evacuation", "residents trapped")},
	{name: "one report of each need", crowds: atNursingHome(1, "no power", "water rising", "need oxygen", "need diesel", "need evacuation", "residents trapped")},
	{name: "many needs among other events", crowds: append(atNursingHome(12, "no power", "flooding", "need oxygen", "need diesel", "residents trapped"),
		slices.Concat(distant(4, 1500, "flooding at Lot N"), distant(4, 3000, "no power at Plant N"), distant(4, 4500, "people trapped at School N"))...)},
	{name: "the injured of a fire", crowds: []crowd{
		{event: "a", n: 30, text: "fire at Cypress School", at: at(0, 0), scatterM: 30}, {event: "a", n: 12, text: "people injured at Cypress School", at: at(0, 0), scatterM: 30},
		{event: "a", n: 6, text: "people trapped at Cypress School"},
	}},
	{name: "needs at one building without pins", crowds: []crowd{
		{event: "a", n: 30, text: "explosion at Delta Plant|many injured at Delta Plant|people trapped at Delta Plant|explosion at Delta Plant"},
	}},
	{name: "an unread language", crowds: append(append(
		distant(3, 1500, "banjir besar tolong kami|air naik terus sampai dada|rumah terendam semua|tolong kirim perahu|sudah setinggi atap|kami terjebak di sini"),
		distant(3, 3000, "cháy lớn quá|khói đen mù mịt|xin cứu giúp chúng tôi|lửa lan rất nhanh|có người kẹt bên trong|nhà đang cháy")...),
		crowd{event: "?", n: 150, text: "terima kasih semuanya|kami baik baik saja|cảm ơn mọi người|semoga semua selamat", at: at(0, 0), squareM: 9000})},
	{name: "an event at the shelter", crowds: []crowd{{event: "a", n: 20, text: "fire at Cypress School", at: shelter, scatterM: 20}}},
}

// evacuees tell of four fires from distant shelters, by nicknames that share a word. One of the fires has no pin.
func evacuees() (crowds []crowd) {
	for i, name := range []string{"Alder", "Birch", "Cedar"} {
		text := strings.ReplaceAll("fire at N School|fire at Nby annex|Nville Hall is burning", "N", name)
		crowds = append(crowds, crowd{event: name, n: 9, text: text, at: at(int64(i)*900, 0), scatterM: 30})
		for _, site := range []*geo.Point{farTown, at(-35_000, 0), at(0, 50_000)} {
			crowds = append(crowds, crowd{event: name, n: 36, text: text, site: site})
			if i == 0 {
				crowds = append(crowds, crowd{event: "other", n: 12, text: "fire at Dogby annex", site: site})
			}
		}
	}
	return crowds
}

func atNursingHome(n int, needs ...string) (crowds []crowd) {
	for _, need := range needs {
		crowds = append(crowds, crowd{event: "home", n: n, text: need + " at St. Anne Nursing Home", at: at(0, 0), scatterM: 20})
	}
	return crowds
}

// distant returns events that lie far from each other and from origin. In text, N is the event's number.
func distant(events int, north int64, text string) (crowds []crowd) {
	for i := range int64(events) {
		label := strconv.FormatInt(i+1, 10)
		crowds = append(crowds, crowd{
			event: text[:3] + label, n: 20, text: strings.ReplaceAll(text, " N", " "+label), at: at(1500*(i+1), north), scatterM: 35,
		})
	}
	return crowds
}

func row(events int, gapM int64, n int, texts ...string) (crowds []crowd) {
	for i := range events {
		crowds = append(crowds, crowd{event: string(rune('a' + i)), n: n, text: texts[i%len(texts)], at: at(int64(i)*gapM, 0), scatterM: 40})
	}
	return crowds
}

// block returns a square of events 300 m apart, each with all its pins on one point.
func block(side int, text string, tags ...string) (crowds []crowd) {
	for i := range side * side {
		label := strconv.Itoa(i + 1)
		c := crowd{event: label, n: 4 + i%4, text: strings.ReplaceAll(text, "N", label), at: at(int64(i%side)*300, int64(i/side)*300)}
		for _, tag := range tags {
			c.tags = append(c.tags, strings.ReplaceAll(tag, "N", label))
		}
		crowds = append(crowds, c)
	}
	return crowds
}

func degrees(lat, lon float64) *geo.Point { return new(geo.FromDegrees(lat, lon)) }

// streets returns households along streets that cross each other.
func streets() (crowds []crowd) {
	for i, name := range []string{"Oak", "Elm", "Dupree", "Landry", "Tarpon", "Galvez", "Marlin", "Pecan", "Sumner", "Ibis"} {
		offset := int64(i/2)*700 - 1400
		from, to := at(-2000, offset), at(2000, offset)
		if i%2 == 1 {
			from, to = at(offset, -2000), at(offset, 2000)
		}
		crowds = append(crowds, crowd{
			event: "?", n: 18, at: from, to: to, scatterM: 20,
			text: strings.ReplaceAll("roof gone at %d S Street|no power at %d S Street|need insulin at %d S Street", "S Street", name+" Street"),
		})
	}
	return crowds
}

// mentioning returns two gas leaks 800 m apart, whose reports often name the other too.
func mentioning(heavy, light int) (crowds []crowd) {
	const text = "gas leak at A Market|gas leak at A Market, not far from B Market|A Market smells of gas|Coming from B Market: gas leak at A Market"
	for i, c := range []crowd{{event: "Alder", n: heavy}, {event: "Birch", n: light}} {
		c.text = strings.NewReplacer("A ", c.event+" ", "B ", [2]string{"Birch ", "Alder "}[i]).Replace(text)
		crowds = append(crowds, c)
		c.at, c.scatterM = at(0, int64(i)*800), 40
		crowds = append(crowds, c)
	}
	return crowds
}

var mustStayApart = []scenario{
	{name: "neighbours that mention each other", crowds: mentioning(100, 40)},
	{name: "a giant and a neighbour that mention each other", crowds: mentioning(400, 12)},
	{name: "a few reports of neighbours that mention each other", crowds: mentioning(8, 4)},
	{name: "neighbours with names", crowds: row(2, 280, 30, "fire at Cypress School", "fire at Heron Market")},
	{name: "neighbours without names", crowds: row(2, 320, 30, "big fire, thick black smoke billowing")},
	{name: "few reports of each neighbour", crowds: row(3, 400, 2, "fire")},
	{name: "neighbours on one street", crowds: row(2, 450, 30, "fire on Main Street")},
	{name: "a light namesake that the same cloudlets hear of", crowds: []crowd{
		{event: "a", n: 200, text: bridge.text, at: at(0, 0), scatterM: 30}, {event: "b", n: 12, text: bridge.text, at: at(-22_000, 0), scatterM: 30, site: at(-11_000, 0)},
	}},
	{name: "a row that would chain", crowds: row(6, 320, 40, "fire")},
	{name: "a block of fires", crowds: block(6, "fire")},
	{name: "a block of numbered warehouses", crowds: block(6, "fire at warehouse N")},
	{name: "a block of codes", crowds: block(6, "", "case-N")},
	{name: "codes without pins", crowds: []crowd{{event: "a", n: 9, tags: []string{"case-12"}}, {event: "b", n: 4, tags: []string{"case-13"}}}},
	{name: "typed coordinates", crowds: []crowd{
		{event: "a", n: 9, text: "fire", at: degrees(29.3, -89.9)}, {event: "b", n: 4, text: "fire", at: degrees(29.31, -89.9)},
		{event: "c", n: 4, text: "fire", at: degrees(29.305, -89.9)},
	}},
	{name: "related kinds at one spot, with their own nicknames", crowds: []crowd{
		{event: "a", n: 60, text: "building collapsed at Cypress School|building collapsed at Old Brick", at: at(0, 0), scatterM: 30},
		{event: "b", n: 30, text: "people trapped at Cypress School|people trapped at Las Aulas", at: at(0, 0), scatterM: 30},
		{event: "c", n: 30, text: "building collapsed at Heron Market", at: at(3000, 0), scatterM: 30},
	}},
	{name: "neighbours with one hashtag", crowds: row(3, 400, 20, "fire #HurricaneOdette")},
	{name: "neighbours in one town", places: gazette, crowds: row(2, 500, 20, "fire in Puerto Lindo")},
	{name: "a small neighbour of a giant", crowds: []crowd{
		{event: "a", n: 600, text: "fire at Cypress School|fire", at: at(0, 0), scatterM: 55}, {event: "b", n: 20, text: "fire at Heron Market|fire", at: at(350, 0), scatterM: 35},
	}},
	{name: "a small event among giants", crowds: []crowd{
		{event: "a", n: 400, text: "fire", at: at(-320, 190), scatterM: 35}, {event: "b", n: 40, text: "fire", at: at(0, 0), scatterM: 35},
		{event: "c", n: 400, text: "fire", at: at(320, -190), scatterM: 35}, {event: "d", n: 400, text: "fire", at: at(190, 320), scatterM: 35},
	}},
	{name: "a word in common", crowds: append(row(2, 400, 20, "fire at Pelican School", "fire at Pelican Market"),
		crowd{event: "a", n: 8, text: "fire at Pelican School"}, crowd{event: "b", n: 8, text: "fire at Pelican Market"})},
	{name: "an unknown kind at a known kind's landmark", crowds: []crowd{
		{event: "a", n: 60, text: "fire at Cypress School", at: at(0, 0), scatterM: 30},
		{event: "b", n: 40, text: "at Cypress School", tags: []string{"zorblat"}, at: at(0, 0), scatterM: 30},
		{event: "c", n: 20, text: "at Heron Market", tags: []string{"zorblat"}, at: at(4000, 0), scatterM: 30},
		{event: "d", n: 20, text: "at Ibis Church", tags: []string{"zorblat"}, at: at(0, 4000), scatterM: 30},
		{event: "e", n: 20, text: "at Tarpon Library", tags: []string{"zorblat"}, at: at(4000, 4000), scatterM: 30},
	}},
	{name: "an unknown kind with a giant and light events", crowds: []crowd{
		{event: "a", n: 400, text: "at Cypress School", tags: []string{"#Zorblat"}, at: at(0, 0), scatterM: 30},
		{event: "b", n: 20, text: "at Heron Market", tags: []string{"#Zorblat"}, at: at(-1500, 1500), scatterM: 30},
		{event: "c", n: 20, text: "at Ibis Church", tags: []string{"#Zorblat"}, at: at(-4000, -500), scatterM: 30},
		{event: "d", n: 20, text: "at Tarpon Library", tags: []string{"#Zorblat"}, at: at(-1500, -2500), scatterM: 30},
	}},
	{name: "a first letter is no typo", crowds: []crowd{{event: "a", n: 9, text: "fire at Alford School"}, {event: "b", n: 4, text: "fire at Elford School"}}},
	{name: "loose neighbours with names", crowds: []crowd{
		{event: "a", n: 60, text: "fire at Cypress School", at: at(0, 0), scatterM: 100}, {event: "b", n: 40, text: "fire at Heron Market", at: at(260, 0), scatterM: 100},
	}},
	{name: "a tag on all of a cloudlet's reports", crowds: []crowd{
		{event: "a", n: 30, text: "fire at Cypress School", tags: []string{"#ShelterSeven"}, at: at(0, 0), scatterM: 30},
		{n: 70, text: "kitchen on fire|" + troubles, tags: []string{"#ShelterSeven"}},
	}},
	{name: "numbers are not typos", crowds: []crowd{{event: "a", n: 9, text: "Route 18 is blocked"}, {event: "b", n: 4, text: "Route 19 is blocked"}}},
	{name: "two kinds at one spot", crowds: []crowd{
		bridge, {event: "bridge", n: 20, text: "puente Pelícano caído", at: at(80, 0)},
		{event: "gas", n: 10, text: "gas leak at Pelican Bridge|smell of gas", at: at(0, 0)}, {event: "gas", n: 4, text: "gas leak at Pelican Bridge"},
	}},
	{name: "two kinds on one exact point", crowds: []crowd{{event: "a", n: 30, text: "fire", at: at(0, 0)}, {event: "b", n: 12, text: "flooding", at: at(0, 0)}}},
	{name: "three kinds on one exact point", crowds: []crowd{
		{event: "a", n: 30, text: "fire", at: at(0, 0)}, {event: "b", n: 12, text: "flooding", at: at(0, 0)}, {event: "c", n: 12, text: "gas leak", at: at(0, 0)},
	}},
	{name: "one name in two towns", crowds: []crowd{
		bridge, {event: "bridge", n: 10, text: bridge.text},
		{event: "far", n: 20, text: bridge.text, at: at(31_000, 8000), scatterM: 30, site: farTown}, {event: "far", n: 10, text: bridge.text, site: farTown},
	}},
	{name: "one name in two towns without pins", crowds: []crowd{{event: "a", n: 10, text: bridge.text}, {event: "b", n: 10, text: bridge.text, site: farTown}}},
	{name: "a fire inside a flood", crowds: []crowd{
		{event: "a", n: 80, text: "flooding in Heron Flats", at: at(0, 0), scatterM: 450}, {event: "b", n: 15, text: "fire in Heron Flats", at: at(100, 0), scatterM: 30},
	}},
	{name: "a shelter", places: gazette, crowds: []crowd{
		{n: 100, text: troubles}, {n: 100, text: troubles, at: shelter, scatterM: 15}, {event: "a", n: 1, text: "Pelican Bridge is down", site: at(8000, 0)},
	}},
	{name: "a placeholder", crowds: []crowd{bridge, {n: 140, text: troubles, at: at(3000, 3000)}}},
	{name: "a placeholder beside an event", crowds: []crowd{
		{event: "a", n: 30, text: "flooding", at: at(0, 0), scatterM: 40}, {event: bare, n: 20, text: "house flooded", at: at(60, 0)},
		{n: 120, text: strings.Replace(troubles, "house flooded|", "", 1), at: at(60, 0)},
	}},
	{name: "a common word", crowds: []crowd{bridge, {event: bare, n: 60, text: "roof gone, abuelita scared|house flooded, abuelita scared"}}},
	{name: "a town's name", places: gazette, crowds: []crowd{
		bridge, {event: "?", n: 70, text: "roof gone in Puerto Lindo|no power in Puerto Lindo|flooding in Puerto Lindo|need insulin in Puerto Lindo", at: at(900, 900), scatterM: 1200},
		{n: 60, text: "roof gone in Puerto Lindo|flooding in Puerto Lindo"},
	}},
	{name: "households", crowds: append(streets(), bridge, crowd{event: "?", n: 300, text: "roof torn off|roof torn off|" + troubles, at: at(0, 0), scatterM: 1500})},
	{name: "a giant's fringe", crowds: []crowd{
		{event: "a", n: 900, text: "fire at Cypress School|fire", at: at(0, 0), scatterM: 50}, {event: "a", n: 80, text: "fire at Cypress School", at: at(0, 0), scatterM: 900},
	}},
	{name: "a first name all over a town", crowds: []crowd{
		bridge, {event: "?", n: 60, text: "looking for Rafa|looking for my cousin Rafa|has anyone seen Rafa", at: at(0, 0), scatterM: 1200},
		{n: 30, text: "looking for Rafa|looking for my cousin Rafa|has anyone seen Rafa"},
	}},
	{name: "a first name all over a region", crowds: []crowd{
		bridge, {event: "?", n: 400, text: "looking for Rafa|looking for my cousin Rafa|buscamos a Rafa", at: at(0, 0), squareM: 30_000},
		{event: "?", n: 200, text: "looking for Rafa"},
	}},
	{name: "first names where each pin is an event", crowds: []crowd{
		bridge, {event: "?", n: 60, text: "Wei is missing|Olga is missing", at: at(0, 0), squareM: 30_000}, {n: 80, text: "Wei is missing|Olga is missing"},
	}},
	{name: "hearsay about one street", crowds: []crowd{
		bridge, {event: "walls", n: 30, text: "walls caved in on Salcedo Street", at: at(6000, 0), scatterM: 900},
		{event: "?", n: 900, text: troubles, at: at(6000, 0), squareM: 8000},
	}},
	{name: "an unknown kind at only one scene, which it shares", crowds: []crowd{
		{event: "a", n: 60, text: "fire at Tamsin Wharf", at: at(0, 0), scatterM: 30}, {event: "b", n: 50, text: "quicksand at Tamsin Wharf", at: at(0, 0), scatterM: 30},
	}},
	{name: "a first name without pins", crowds: []crowd{bridge, {n: 40, text: "looking for Rafa|looking for my cousin Rafa|has anyone seen Rafa"}}},
	{name: "a desk's address on every call", crowds: []crowd{bridge, {n: 300, text: "at 2111 W Lexington St", tags: []string{"zorblat call"}, at: at(3000, 3000)}}},
	{name: "chatter", crowds: []crowd{bridge, {n: 20, text: "thank you all|is anyone there?|God bless us|we are fine", at: at(0, 0), scatterM: 60}, {n: 20, text: "praying for Marisol"}}},
}

const scenarioSeeds = 10

// TestScenarios checks each case as a full count and as a sample, from nothing
// and then again, when nothing may change.
func TestScenarios(t *testing.T) {
	for _, s := range append(mustMerge, mustStayApart...) {
		t.Run(s.name, func(t *testing.T) {
			for seed := range uint64(scenarioSeeds) {
				w := newWorld(t, seed, s.places...)
				if seed%2 == 1 && count(s.crowds, func(c crowd) bool { return c.n < solidPins }) == 0 {
					w.stride = 50
				}
				w.tell(s.crowds...).wantReview()
				w.wantIDs(nil)
				w.wantReview()
				w.wantIDs(nil)
			}
		})
	}
}

func TestGrowFoundsWhatReviewDoes(t *testing.T) {
	for _, s := range append(mustMerge, mustStayApart...) {
		t.Run(s.name, func(t *testing.T) {
			w := newWorld(t, 0, s.places...).tell(s.crowds...)
			w.catalog = Grow(w.catalog, w.input())
			w.wantIDs(nil)
		})
	}
}

func TestOneSenderIsOneVote(t *testing.T) {
	w := newWorld(t, 0).tell(
		crowd{event: "dam", n: 500, text: "dam burst", at: at(900, 0), scatterM: 30, oneSender: true},
		crowd{event: "fire", n: 20, text: "fire", at: at(0, 0), scatterM: 30},
	)
	w.wantReview()
	if ids, _ := w.judge(); ids["fire"] != 1 {
		t.Errorf("the fire is %v, want the first ID, which goes to the heaviest event", ids["fire"])
	}
}

func TestFarFromTheEquator(t *testing.T) {
	for _, p := range []geo.Point{geo.FromDegrees(78.2231, 15.6469), geo.FromDegrees(-16.8012, 179.9913), geo.FromDegrees(0.0003, -0.0002)} {
		w := newWorld(t, 0).tell(
			crowd{event: "a", n: 30, text: "fire", at: &p, scatterM: 40, site: new(p.Move(-3000, 0))},
			crowd{event: "b", n: 30, text: "fire", at: new(p.Move(350, 0)), scatterM: 40, site: new(p.Move(-3000, 0))},
		)
		w.wantReview()
		w.wantIDs(nil)
	}
}
