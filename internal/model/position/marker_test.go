package position

import "testing"

func TestALinksMarkerBeatsTheMiddleOfItsView(t *testing.T) {
	for _, link := range []string{
		"https://www.google.com/maps/dir/29.3512,-89.9512/Heron+Market/@29.4012,-89.7812,11z/data=!3m1!4b1!4m9!4m8!1m1!4e1!1m5!1m1!1s0x1:0x2!2m2!1d-89.65656!2d29.53122",
		"https://www.openstreetmap.org/directions?route=29.3512%2C-89.9512%3B29.53122%2C-89.65656#map=11/29.4512/-89.7812",
		"https://www.bing.com/maps?cp=29.5012~-89.7812&lvl=11&sp=point.29.53122_-89.65656_Home",
		"https://www.bing.com/maps?cp=29.5012~-89.7812&lvl=11&rtp=pos.29.3512_-89.9512~pos.29.53122_-89.65656_Home",
	} {
		if fix, ok := Find(link, site); !ok || fix.At != house || fix.View {
			t.Errorf("%s gives %+v, %v", link, fix, ok)
		}
	}
}

func TestTheMiddleOfAViewIsAsPreciseAsItsZoom(t *testing.T) {
	for link, leastM := range map[string]int32{
		"https://www.google.com/maps/@29.53122,-89.65656,11z":           3000,
		"https://www.google.com/maps/@29.53122,-89.65656,24000m/data=x": 3000,
		"https://www.openstreetmap.org/#map=11/29.53122/-89.65656":      3000,
		"https://www.bing.com/maps?cp=29.53122~-89.65656&lvl=11":        3000,
		"https://maps.google.com/?ll=29.53122,-89.65656&z=11":           3000,
		"https://www.google.com/maps/@29.53122,-89.65656,20z":           100,
	} {
		if fix, ok := Find(link, site); !ok || !fix.View || fix.PrecisionM < leastM {
			t.Errorf("%s gives %+v, %v", link, fix, ok)
		}
	}
	if fix, ok := Find("https://www.google.com/maps/dir/Heron+Market/Egret+School/@29.4012,-89.7812,14z", site); ok {
		t.Errorf("the middle of a route gives %+v", fix)
	}
}

func TestAShapeLiesAtItsMiddle(t *testing.T) {
	for field, leastM := range map[string]int32{
		"LINESTRING (-89.66656 29.53122, -89.64656 29.53122)":                                           900,
		"POLYGON ((-89.66656 29.52122, -89.64656 29.52122, -89.64656 29.54122, -89.66656 29.52122))":    1400,
		"SRID=4326;MultiPolygon Z (((-89.66656 29.52122 0,-89.64656 29.54122 0,-89.66656 29.52122 0)))": 1400,
		"MULTIPOINT ((-89.65656 29.53122))":                                                             finestM,
	} {
		if fix, ok := Parse(field, nil); !ok || fix.At.Distance(house) > 2 || fix.PrecisionM < leastM || fix.Swapped {
			t.Errorf("%s gives %+v, %v", field, fix, ok)
		}
	}
	for _, field := range []string{"POLYGON EMPTY", "LINESTRING (242537.1234 3269785.1234, 242600.1234 3269800.1234)"} {
		if fix, ok := Parse(field, nil); ok {
			t.Errorf("%s gives %+v", field, fix)
		}
	}
}
