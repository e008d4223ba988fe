package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/report"
)

const arrival = `"producer":"p1","received":"2027-01-05T10:03:00Z"`

var bare = Line{Producer: "p1", Received: time.Date(2027, 1, 5, 10, 3, 0, 0, time.UTC)}

func readAll(r io.Reader) (lines []Line, err error) {
	err = ReadLines(r, func(l Line) error {
		lines = append(lines, l)
		return nil
	})
	return lines, err
}

func TestAcceptsLooseFiles(t *testing.T) {
	for name, file := range map[string]string{
		"no final newline": `{` + arrival + `}`,
		"mark, CRLF, gaps": "\ufeff\r\n  \r\n{" + arrival + "}\r\n\r\n",
		"mark on a report": "\ufeff{" + arrival + "}\n",
		"unknown fields":   `{"truth":7,"extra":{"a":[1,{}],"text":"x"},"kind":"fire","title":"y","phone":"5045550100",` + arrival + `}`,
		"nulls":            `{"id":null,"text":null,"tags":null,"location":null,"photo_count":null,` + arrival + `}`,
		"empties":          `{"id":"","text":[],"tags":"","location":{"lat":"","lon":""},"photo_count":"","seq":{},` + arrival + `}`,
		"a space for T":    `{"producer":"p1","received":"2027-01-05 10:03:00Z","photo_count":0.0}`,
		"a bare offset":    `{"producer":"p1","received":"2027-01-05 05:03:00.000-0500"}`,
		"another zone":     `{"producer":"p1","received":"2027-01-05T05:03:00-05:00"}`,
	} {
		got, err := readAll(strings.NewReader(file))
		if diff := cmp.Diff([]Line{bare}, got); err != nil || diff != "" {
			t.Errorf("%s: error %v, difference %s", name, err, diff)
		}
	}
}

func TestNamesTheFirstBadLine(t *testing.T) {
	const good = 9000 // several batches
	for bad, cause := range map[string]string{
		`{"text":"cut off`:                       "not a complete JSON object",
		`[1]`:                                    "not a complete JSON object",
		`{` + arrival + `}{` + arrival + `}`:     "not a complete JSON object",
		`{"received":"2027-01-05T10:03:00Z"}`:    `no "producer"`,
		`{"producer":"p1","received":""}`:        `no "received"`,
		`{"producer":"p1","received":"noon"}`:    `"received" is not a time`,
		`{"photo_count":-1,` + arrival + `}`:     "negative",
		`{"text":"` + strings.Repeat("x", 4<<20): "longer than 4 MiB",
	} {
		lines := strings.Repeat("{"+arrival+"}\n\n", good)
		got, err := readAll(strings.NewReader(lines + bad + "\n" + lines + "also bad\n"))
		if len(got) != good || err == nil || !strings.HasPrefix(err.Error(), fmt.Sprintf("line %d: ", 2*good+1)) || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.50s: %d reports and error %v, want %d and %q", bad, len(got), err, good, cause)
		}
	}
}

func TestPassesErrorsOn(t *testing.T) {
	stop, lines := errors.New("stop"), strings.Repeat("{"+arrival+"}\n", 30_000)
	calls := 0
	err := ReadLines(strings.NewReader(lines), func(Line) error {
		calls++
		return stop
	})
	if !errors.Is(err, stop) || calls != 1 {
		t.Errorf("after the caller's error: %d calls and error %v", calls, err)
	}
	for _, tail := range []string{"", `{"text":"half a l`} {
		got, err := readAll(io.MultiReader(strings.NewReader(lines+tail), iotest.ErrReader(stop)))
		if !errors.Is(err, stop) || len(got) != 30_000 {
			t.Errorf("after a failed read at %q: %d reports and error %v", tail, len(got), err)
		}
	}
}

func TestRoundTrip(t *testing.T) {
	line := rapid.Custom(func(t *rapid.T) Line {
		l := bare
		l.Report = rapid.Make[report.Report]().Draw(t, "report") // with any field that reports gain
		l.Normalize()
		origin := func(label string) report.OriginID {
			if !rapid.Bool().Draw(t, label) {
				return report.OriginID{}
			}
			return report.OriginID{Producer: "p1", Boot: rapid.Uint64().Draw(t, "boot"), Counter: rapid.Uint64Range(1, 1<<62).Draw(t, "counter")}
		}
		l.Origin, l.CorrectsOrigin, l.ReplacedBy = report.Origin{ID: origin("origin")}, origin("corrects"), origin("replaced")
		if !l.Origin.IsZero() {
			l.Origin.Latest = l.Received
		}
		if site := l.FormerSite; site != nil { // which is on earth
			site.Lat, site.Lon = site.Lat%9_000_000, site.Lon%18_000_000
		}
		l.Seq = rapid.Uint64().Draw(t, "seq")
		return l
	})
	rapid.Check(t, func(t *rapid.T) {
		want := rapid.SliceOf(line).Draw(t, "lines")
		var file strings.Builder
		for _, l := range want {
			if err := json.NewEncoder(&file).Encode(l); err != nil {
				t.Fatal(err)
			}
		}
		got, err := readAll(iotest.OneByteReader(strings.NewReader(file.String())))
		if diff := cmp.Diff(want, got, cmpopts.EquateEmpty()); err != nil || diff != "" {
			t.Fatalf("error %v, difference %s", err, diff)
		}
	})
}

func FuzzReadLines(f *testing.F) {
	f.Add(`{"id":"a","text":"Peñón \ud83c","tags":["x",null],"location":{"lat":1e1,"lon":-2},` + arrival + "}\r\n")
	f.Add("\ufeff{\"tags\":\"\"," + arrival + "}\n\nnull\n{")
	f.Fuzz(func(t *testing.T, file string) {
		lines, _ := readAll(strings.NewReader(file))
		for _, l := range lines {
			if l.Producer == "" || l.Received.IsZero() && l.Seq == 0 || l.PhotoCount < 0 {
				t.Errorf("delivered a bad line: %+v", l)
			}
		}
	})
}

func TestReadFaults(t *testing.T) {
	path := filepath.Join(t.TempDir(), FaultsFile)
	if faults, err := ReadFaults(path); faults != nil || err != nil {
		t.Errorf("without a file: %v, %v", faults, err)
	}
	read := func(content string) ([]Fault, error) {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return ReadFaults(path)
	}
	faults, err := read("\ufeff" + `[{"at_s":1.5,"for_s":60,"producer":"p1","fault":"slow20kbps","note":"x"}]`)
	if err != nil || len(faults) != 1 || faults[0].At() != 1500*time.Millisecond || faults[0].For() != time.Minute {
		t.Errorf("a good file: %v, %v", faults, err)
	}
	for content, cause := range map[string]string{
		`{}`:                                 "give a list",
		`[{"producer":"p1","fault":"melt"}]`: `fault 1: unknown fault "melt"`,
		`[{"fault":"cut"}]`:                  `no "producer"`,
		`[{"producer":"p1","fault":"cut","at_s":-1}]`: "must be from 0",
	} {
		if _, err := read(content); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: error %v, want %q", content, err, cause)
		}
	}
}

func FuzzParseFaults(f *testing.F) {
	f.Add([]byte(`[{"at_s":1e9,"for_s":1e9,"producer":"p1","fault":"kill"}]`))
	f.Fuzz(func(t *testing.T, data []byte) {
		faults, _ := parseFaults("faults.json", data)
		for _, fault := range faults {
			if fault.At() < 0 || fault.At()+fault.For() < fault.At() {
				t.Errorf("accepted %+v, which ends before it begins", fault)
			}
		}
	})
}

// BenchmarkRead sets ReadLines against the plain way to read JSON Lines.
func BenchmarkRead(b *testing.B) {
	const lines = 100_000
	file := strings.Repeat(`{"id":"0-rw","reporter":"51t7s6bafa8","time":"2027-01-05T09:59:33Z","text":"Gas leak at Trinity Overpass, send help",`+
		`"tags":["gas"],"location":{"lat":29.13549,"lon":-90.68129,"accuracy_m":14},`+arrival+`,"truth":"gas-TrinityOverpass"}`+"\n", lines)
	for name, read := range map[string]func(io.Reader) error{
		"ReadLines": func(r io.Reader) error { return ReadLines(r, func(Line) error { return nil }) },
		"standard": func(r io.Reader) (err error) {
			for decoder := json.NewDecoder(r); decoder.More() && err == nil; {
				err = decoder.Decode(new(Line))
			}
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := read(strings.NewReader(file)); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(lines*b.N)/b.Elapsed().Seconds(), "lines/s")
		})
	}
}
