package fleet

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func readSheet(t *testing.T, text string) (*Fleet, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "Fleet.CSV")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Read(path)
}

func TestATableGivesTheFleetThatJSONGives(t *testing.T) {
	want, err := read(t, `{"producers": [{"id": "007", "name": "Río Piedras, sur", "lat": 18.4, "lon": -66.05, "kbps": 22.5, "budget_bytes": 12000}, {"id": "p2", "kbps": 512}]}`)
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{
		"id,name,lat,lon,kbps,budget_bytes\n007,\"Río Piedras, sur\",18.4,-66.05,22.5,12000\np2,,,,512,\n",
		"\ufeffCloudlet ID;Site name;Latitude;Longitude;Rate (kbps);Budget bytes;Notes\r\n007 ;Río Piedras, sur;18,4;-66,05;22,5;1,2E+04;roof\r\n;;;;;;\r\np2;;;;512;;\r\n",
		"kbps\tid\tname\tlat\tlon\tbudget_bytes\n22.5\t007\tRío Piedras, sur\t18.4 N\t66.05 W\t12000\n512\tp2\t\t\t\t\n",
	} {
		if got, err := readSheet(t, text); err != nil || !reflect.DeepEqual(got.Producers, want.Producers) {
			t.Errorf("%q gave %+v, %v", text, got, err)
		}
	}
}

func TestABadTableIsRefusedWithItsCause(t *testing.T) {
	for text, cause := range map[string]string{
		"id,kbps\n":                                               "no cloudlets",
		"id,mbps\np1,2\n":                                         "kbps",
		"id,Rate (Mbps)\np1,2\n":                                  "kilobits",
		"id,kbps\np1,64\nP1,64\n":                                 "duplicate",
		"id,kbps\np1,64\np2,\n":                                   "line 3",
		"id,kbps\np1,\"1,024\"\n":                                 "thousands",
		"id,kbps\np1,2 Mbit\n":                                    "no unit",
		"id,kbps,lat,lon\np1,64,29.3,\n":                          "only one",
		"id,kbps,lat,lon\np1,64,here,-90\n":                       "degrees",
		"id,kbps,uplink\np1,64,dish\n":                            "JSON",
		"id,Speed (KBps)\np1,16\n":                                "kilobits",
		"id,Download kbps\np1,20000\n":                            "can send",
		"id,kbps\np1,64\nTotal,64\n":                              "sums up",
		"id,kbps,lat,lon\np1,64,29,-90\np2,32,29,-91\nall,96,,\n": "a total",
		"id,kbps,kbps\np1,64,128\n":                               "both",
	} {
		if _, err := readSheet(t, text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gave %v, which lacks %q", text, err, cause)
		}
	}
}
