package report

import (
	"encoding/json"
	"fmt"
	"reflect"
	"testing"
)

func FuzzParseAgreesWithTheStandardLibrary(f *testing.F) {
	for _, seed := range []string{
		`{"id": "a", "Reporter": "b", "text": "café \ud83d \ud83d\ude00 \n", "tags": ["x", null], "location": {"lat": 1e1, "lon": -2.5, "accuracy_m": 3}}`,
		`{"landmark": {"name": "m", "lat": 1, "lon": 2}, "here": true, "corrects": 18446744073709551615, "import_row": "12", "time": 5, "people": "3"}`,
		`{"corrects_origin": "p:0000000000000001:2", "text": "a", "TEXT": "b", "t\u0065xt": "c", "other": [{}]}`,
		"{\"text\": \"\xff\xc3\"}", "{\"text\": \"a\tb\"}", `{"corrects": 27670116110564327420}`, `{"corrects": 1.0}`, `{"import_row": "012"}`, `{"text": "a"} x`, `[1]`, `null`,
		`{"location": {"lat": 1e999, "lon": 1}}`, `{"corrects_origin": 5}`, `{"tagſ": ["a"], "landmarK": {}}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		got, gotErr := decode(data)
		defer func(fast func([]byte, any) error) { unmarshal = fast }(unmarshal)
		unmarshal = json.Unmarshal
		if want, err := decode(data); fmt.Sprint(err) != fmt.Sprint(gotErr) || err == nil && !reflect.DeepEqual(got, want) {
			t.Errorf("%q gives %+v, %v; want %+v, %v", data, got, gotErr, want, err)
		}
	})
}

func BenchmarkParse(b *testing.B) {
	data := []byte(`{"id": "JBSWY3DPEHPK3PXPJBSWY3DPEH", "reporter": "phone-1234", "time": "2027-01-05T10:03:00Z", "tags": ["bridge"], ` +
		`"text": "Pelican Bridge is down, two cars in the water, send boats", "location": {"lat": 29.3141, "lon": -89.9265, "accuracy_m": 30}}`)
	for _, with := range []func([]byte, any) error{json.Unmarshal, unmarshal} {
		unmarshal = with
		b.Run("", func(b *testing.B) {
			for b.Loop() {
				_, _ = Parse(data)
			}
		})
	}
}
