package feature

import (
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"crest/internal/model/rules"
)

func texts(f Features) string {
	var all []string
	for _, p := range f.Phrases {
		all = append(all, p.Text)
	}
	return strings.Join(all, "; ")
}

func allNames(f Features) []string {
	var names []string
	for _, p := range f.Phrases {
		names = append(names, p.Names...)
	}
	return names
}

func TestPhrases(t *testing.T) {
	e := NewExtractor(rules.Default())
	for line, want := range map[string]string{
		"Pelican Bridge is down|bridge|#PuentePelicano":       "Puente Pelicano",
		"the old swing is gone":                               "old swing",
		"Big Rusty fell":                                      "Big Rusty",
		"huge fire at Cypress Mall please hurry":              "Cypress Mall",
		"incendio en el Puente de la Cruz":                    "Puente de la Cruz",
		"crash at 5th and Main":                               "5th & Main",
		"all quiet on Flood Street":                           "Flood Street",
		"help at Good Hope Church":                            "Good Hope Church",
		"Tree down on Oak St. Please avoid":                   "Oak St",
		"St. Mary's Hospital flooded":                         "St Mary's Hospital",
		"flooding in Port-au-Prince":                          "Port-au-Prince",
		"I-10 flooded":                                        "I 10",
		"Pier #12 on fire":                                    "Pier 12",
		"Pier 12 people trapped":                              "Pier 12",
		"at the pier 12 people trapped":                       "",
		"Oak Street 3 people trapped":                         "Oak Street",
		"Alone at 12 Example Lane, call 555-0100":             "12 Example Lane",
		"Oak Street 504 555 0100 at 10:30, 3ft":               "Oak Street",
		"trapped at Delmas 33, tel 3456 7890":                 "Delmas 33",
		"|ev17":                                               "ev 17",
		"|a3f9c2":                                             "a3f9c2",
		"|42":                                                 "42",
		"|Graffiti Removal":                                   "Graffiti Removal",
		"|2a. Food Shortage":                                  "",
		"|#PelicanBridgeCollapse":                             "Pelican Bridge",
		"|#delmas|#pelican":                                   "delmas; pelican",
		"please help, the bridge is closed and worsening":     "",
		"fmaily trapped, plesae hurry":                        "",
		"mail bob@example.org or see www.example.org/x":       "",
		"omg pls heeelp lol, ayudaaa porfa jajaja":            "",
		"|Distribution Point|Health Services|Other":           "",
		"nice day, two houses, 2nd floor":                     "",
		"fire at \x1b[1;31mCypress\x1b[0m Mall\x00\x07":       "Cypress Mall",
		"\x1b]0;zork\aCypress Mall\u202e":                     "Cypress Mall",
		"cypress mall zork":                                   "cypress mall; zork",
		"zork puente olmo":                                    "puente olmo; zork",
		"Hurricane Zelda took the roof|#huracanzelda":         "",
		"Pass Road is closed":                                 "Pass Road",
		"need food on flood street":                           "flood street",
		"|loc:zork-mall|lang:en|severity:3|source:sms":        "zork mall",
		"|zone:4|event=17":                                    "zone 4; event 17",
		"fire@Cypress Mall":                                   "Cypress Mall",
		"zorks zooming by sterling bridge":                    "sterling bridge; zorks",
		"several hurt zork":                                   "zork",
		"fire at 88 willow way":                               "88 Willow Way",
		"88 willow way":                                       "88 Willow Way",
		"fire at 20 zork trucks":                              "zork trucks",
		"inundado en Col. Roma":                               "Col Roma",
		"crecida en el rio. Zork":                             "Zork",
		"fire at broken zork":                                 "broken zork",
		"fire at upper Zork":                                  "upper Zork",
		"fire at McNeil Mall in DeSoto":                       "McNeil Mall; DeSoto",
		"Death Toll Climbs Dramatically After Fire In Korvel": "Korvel",
		"RT @zed: Imágenes del incendio en Korvel":            "Korvel",
		"fire at Korvel on December 04 #COtraffic":            "Korvel; CO traffic",
		"incendio en el Barril":                               "Barril",
		"locusts at Korvel":                                   "Korvel; locusts",
		"fire at broken arrow":                                "broken arrow",
		"fire at CypressC auseway":                            "Cypress Causeway",
		"smoke at soto mall, by marshall road|#lexingtonmall": "soto mall; lexington mall; marshall road",
		"INTERSECTION 6800 ZORK RD":                           "ZORK RD",
		"flooding near Medicine Hat":                          "Medicine Hat",
		"flooding at rusty Marlin":                            "rusty Marlin",
		"no se cayó, es mentira":                              "",
		"BBC: powerful quake shakes Zork":                     "Zork",
		"fuego en Peñón|sos|urgent":                           "Peñón",
	} {
		if got := texts(e.Extract(say(line), nil)); got != want {
			t.Errorf("%q: phrases %q, want %q", line, got, want)
		}
	}
}

func TestASpeakerIsNoPlace(t *testing.T) {
	e := NewExtractor(rules.Default())
	for line, want := range map[string]string{
		"Ramiro Quiroz says the fire at Zork Mall is spreading":                     "Zork Mall",
		"the flood is rising, said Ramiro Quiroz":                                   "",
		"hay un incendio según Ramiro Quiroz":                                       "",
		"three dead according to Ramiro Quiroz":                                     "",
		"Governor Ramiro Quiroz visits the flood":                                   "",
		"Ramiro Quiroz reports on the flood":                                        "",
		"the smoke from the fire in #Zork is not bad for you at all: Ramiro Quiroz": "Zork",

		"Flooding: Ramiro Quiroz":              "Ramiro Quiroz",
		"Zork Quiroz reports flooding":         "Zork Quiroz",
		"he said Zork Quiroz is flooded":       "Zork Quiroz",
		"my aunt in Zork says it is flooded":   "Zork",
		"Zork Hospital says it has no power":   "Zork Hospital",
		"incendio en Presidente Quiroz":        "Presidente Quiroz",
		"the road to Zork is flooded":          "Zork",
		"a man who fled to Zork says it burns": "Zork",
	} {
		if got := texts(e.Extract(say(line), nil)); got != want {
			t.Errorf("%q names %q, want %q", line, got, want)
		}
	}
}

func TestNames(t *testing.T) {
	e := NewExtractor(rules.Default())
	for text, want := range map[string][]string{
		"Puente Pelícano":      {"bridge pelican", "pelican"},
		"Oak Street Bridge":    {"bridge oak street", "oak street", "bridge street", "oak"},
		"Big Rusty":            {"big rusty", "bigrusty", "rusty"},
		"site 12":              {"12 site"},
		"Delmas 33":            {"33 delma"},
		"Lincoln Elem. School": {"lincoln school", "lincoln"},
		"the bridge":           nil,
		"old":                  nil,
		"":                     nil,
	} {
		if diff := cmp.Diff(want, e.Phrase(text).Names); diff != "" {
			t.Errorf("%q (-want +got):\n%s", text, diff)
		}
	}
}

func TestSpellingsOfOnePlaceShareAName(t *testing.T) {
	e := NewExtractor(rules.Default())
	for name, lines := range map[string][]string{
		"bridge pelican": {
			"Pelican Bridge is down", "PELICAN BRIDGE IS DOWN", "pelican brdige is down", "puente Pelícano caído",
			"el puente del Peli\u0301cano", "|#PuentePelicano", "#pelicanbridge", "|#puentepelicano", "|pelican_bridge", "#PELICANBRIDGE",
			"at PelicanBridge", "at Pelica nBridge", "atPelican Bridge", "|place:pelican-bridge", "#prayforpelicanbridge",
		},
		"5 street":        {"fire on 5th Street", "fire on fifth st", "en la calle 5", "calle Quinta", "#5thStreetFire"},
		"9 route":         {"Route 9 closed", "hwy 9", "|#route9closed", "la carretera 9", "الجسر مغلق Route 9?"},
		"bridge old":      {"at the Old Bridge", "el Puente Viejo"},
		"mary saint":      {"at St. Mary's Hospital", "saint marys hospital", "#StMarysHospital"},
		"bigrusty":        {"Big Rusty fell", "big rusty fell", "#BigRusty", "#bigrusty"},
		"old swing":       {"the old swing is gone", "#theoldswing", "#TheOldSwing"},
		"rustyswing":      {"at Rusty Swing", "#rustyswing"},
		"bridge redwood":  {"Redwood Bridge is down", "#redwoodbridge"},
		"pine street":     {"Pine St", "calle Pino", "CALLE LOS PINOS", "#callepino", "#pinestreet"},
		"church old":      {"at the Old Church", "la Iglesia Vieja", "#iglesiavieja"},
		"john saint":      {"at St. John's", "en San Juan", "#sanjuan"},
		"12 pier":         {"Pier 12", "pier twelve", "el muelle doce"},
		"bridge miller":   {"Miller's Bridge", "Miller Brdg", "#millersbridge"},
		"bridge zorkblat": {"Zork Blat Bridge", "#zorkblatbridge", "#puentezorkblat"},
		"bridge overlook": {"Overlook Bridge", "#overlookbridge"},
		"zorkblat":        {"#ZorkblatStrong", "#helpzorkblat", "#zorkblatoutage", "#ayudazorkblat"},
		"bridge magator":  {"Magator Bridge", "#MagatorBridge", "#magatorbridge"},
		"17 ev":           {"|ev17", "|EV-17", "about ev17"},
	} {
		for _, line := range lines {
			if names := allNames(e.Extract(say(line), nil)); !slices.Contains(names, name) {
				t.Errorf("%q: names %q lack %q", line, names, name)
			}
		}
	}
}

func TestNeighboursShareNoName(t *testing.T) {
	e := NewExtractor(rules.Default())
	for a, b := range map[string]string{
		"fire at site 12":         "fire at site 13",
		"|ev17":                   "|ev18",
		"|cell:12_34":             "|cell:34_12|cell:12_35|cell:12_-34",
		"flood on 5th Street":     "flood on 6th Street",
		"Pelican Bridge is down":  "Heron Bridge is down",
		"need water in Delmas 33": "need water in Delmas 19",
		"fire on Marker Street":   "fire on Market Street",
	} {
		ours, theirs := allNames(e.Extract(say(a), nil)), allNames(e.Extract(say(b), nil))
		if len(ours) == 0 || slices.ContainsFunc(ours, func(name string) bool { return slices.Contains(theirs, name) }) {
			t.Errorf("%q has names %q, and %q has %q", a, ours, b, theirs)
		}
	}
}

func TestTheBestPhrasesSurviveALongReport(t *testing.T) {
	e := NewExtractor(gulfRules())
	f := e.Extract(say(strings.Repeat("zork, quux, blorp, frob, ", 20)+"fire at Cypress Mall by Pelican Bridge|ev17"), nil)
	if got, want := texts(f), "Cypress Mall; Pelican Bridge; ev 17"; got != want {
		t.Errorf("phrases %q, want %q", got, want)
	}
}

func TestTheSubjectComesBeforeAPlaceThatIsOnlyMentioned(t *testing.T) {
	e := NewExtractor(gulfRules())
	for _, text := range []string{
		"fire at Cypress Mall, not far from Pelican Bridge",
		"Coming from Pelican Bridge: fire at Cypress Mall",
		"Estoy en el Puente Pelícano. Cypress Mall está en llamas",
	} {
		if got := texts(e.Extract(say(text), nil)); !strings.HasPrefix(got, "Cypress Mall; ") {
			t.Errorf("%q: phrases %q", text, got)
		}
	}
}
