package jsondelta

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

func encode(v any) []byte {
	text, _ := json.Marshal(v)
	return text
}

func joinedDiff(base, text []byte) []byte { return bytes.Join(NewBase(base).Diff(text), nil) }

func noise(seed uint64, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
	return data
}

type row struct {
	Rank  int    `json:"rank"`
	ID    string `json:"id"`
	Title string `json:"title"`
	More  any    `json:"more,omitempty"`
}

// changed returns a value that is made from another, or from nothing.
func changed(t *rapid.T, was any, depth int) any {
	draw := func(most int) int { return rapid.IntRange(0, most).Draw(t, "choice") }
	name := rapid.SampledFrom([]string{"id", "a", "b", "", "p1", "17", `q"\`, "é,]}"})
	if was != nil && draw(7) > 0 {
		switch was := was.(type) {
		case []any:
			now := slices.Clone(was)
			for range draw(3) {
				at := draw(len(now))
				switch how := draw(3); {
				case at == len(now) || how == 0:
					now = slices.Insert(now, at, changed(t, nil, depth+1))
				case how == 1:
					now = slices.Delete(now, at, at+1)
				case how == 2:
					now[at], now[0] = now[0], now[at]
				default:
					now[at] = changed(t, now[at], depth+1)
				}
			}
			return now
		case map[string]any:
			now := map[string]any{name.Draw(t, "name"): draw(9)}
			for _, key := range []string{"id", "a", "b", "p1", "17"} {
				if v, has := was[key]; has && draw(5) > 0 {
					now[key] = changed(t, v, depth+1)
				}
			}
			return now
		case []byte:
			from := draw(len(was))
			return slices.Concat(was[:from], noise(9, draw(20)), was[min(from+draw(40), len(was)):], was[:min(draw(30), len(was))])
		}
		return was
	}
	switch draw(max(9-2*depth, 4)) {
	case 0:
		return rapid.Int64().Draw(t, "number")
	case 1:
		return rapid.SampledFrom([]any{nil, true, 0.5, -1e21, json.Number("-0"), uint64(1 << 63), 0, 1, "", `"{[,\`, []any{}, map[string]any{}}).Draw(t, "scalar")
	case 2:
		return noise(uint64(draw(2)), draw(1200))
	case 3:
		return row{draw(3), fmt.Sprint("E-", draw(3)), strings.Repeat("fire ", draw(30)), nil}
	case 4:
		return []any{draw(3), draw(3), draw(3)}
	case 5, 6:
		return map[string]any{name.Draw(t, "name"): changed(t, nil, depth+1), "a": changed(t, nil, depth+1)}
	}
	list := make([]any, draw(40/(1+3*depth)))
	for i := range list {
		list[i] = changed(t, nil, depth+1)
	}
	return list
}

func TestApplyGivesTheTextBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var base []byte
		var value any
		for range 8 {
			value = changed(t, value, 0)
			text := encode(value)
			if got, err := Apply(base, joinedDiff(base, text)); err != nil || !bytes.Equal(got, text) {
				t.Fatalf("from %s\nto   %s\ngives %s (%v)", base, text, got, err)
			}
			base = text
		}
	})
}

func TestADamagedDeltaOrAnotherBaseGivesNoOtherText(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		was := changed(t, nil, 0)
		base, text := encode(was), encode(changed(t, was, 0))
		delta := joinedDiff(base, text)
		for range 20 {
			both := [][]byte{slices.Clone(base), slices.Clone(delta)}
			hit := &both[rapid.IntRange(0, 1).Draw(t, "part")]
			if at := rapid.IntRange(0, len(*hit)-1).Draw(t, "at"); rapid.Bool().Draw(t, "cut") {
				*hit = (*hit)[:at]
			} else {
				(*hit)[at] = rapid.Byte().Draw(t, "byte")
			}
			if got, err := Apply(both[0], both[1]); err == nil && !bytes.Equal(got, text) {
				t.Fatalf("it gives %s for %s", got, text)
			}
		}
	})
}

func TestAnOutlineFindsTheEndsThatReadingDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := encode(changed(t, changed(t, nil, 0), 0))
		text[rapid.IntRange(0, len(text)-1).Draw(t, "at")] = rapid.SampledFrom([]byte(`a"\{]`)).Draw(t, "byte")
		o, other := outlineOf(text), bytes.Clone(text)
		for _, s := range o.spans {
			end := rapid.IntRange(int(s.start), len(text)).Draw(t, "end")
			want := outline{}.valueEnd(text[s.start:end])
			if got, ofOther := o.valueEnd(text[s.start:end]), o.valueEnd(other[s.start:end]); got != want || ofOther != want {
				t.Fatalf("the value at %d of %s has %d bytes, not %d or %d", s.start, text[:end], want, got, ofOther)
			}
		}
	})
}

func TestADeltaIsAsSmallAsTheChange(t *testing.T) {
	type board struct {
		Rows, Former []row
		Trail, Keys  []byte
	}
	was := board{Trail: noise(1, 100_000), Keys: noise(2, 160)}
	for i := range 1000 {
		was.Rows = append(was.Rows, row{i, fmt.Sprint("E-", i), hex.EncodeToString(noise(uint64(i), 60)), i})
	}
	for name, change := range map[string]func(*board){
		"a number":                   func(b *board) { b.Rows[500].More = 7 },
		"a row moves up":             func(b *board) { b.Rows[10], b.Rows[900] = b.Rows[900], b.Rows[10] },
		"a row moves to other array": func(b *board) { b.Former, b.Rows = b.Rows[999:], b.Rows[:999] },
		"a short base64 is shuffled": func(b *board) { b.Keys = slices.Concat(b.Keys[155:], b.Keys[80:85], b.Keys[:80]) },
		"a byte enters the base64":   func(b *board) { b.Trail = slices.Insert(slices.Clone(b.Trail), 5000, 1) },
	} {
		now := board{slices.Clone(was.Rows), nil, was.Trail, was.Keys}
		change(&now)
		if size := len(joinedDiff(encode(was), encode(now))); size > 60 {
			t.Errorf("%s: the delta has %d bytes", name, size)
		}
	}
}

func TestAStoredDeltaStaysReadable(t *testing.T) {
	long := strings.Repeat("x", 100)
	base := encode(map[string]any{"a": []row{{1, "E-1", long, nil}, {2, "E-2", "Fire", 5}, {3, "E-3", "Gas", nil}}, "cuts": []int{9, 7}, "trail": noise(1, 400)})
	text := encode(map[string]any{"a": []row{{1, "E-3", "Gas", nil}, {2, "E-2", "Fires", 8}, {3, "E-4", "Gas", nil}}, "b": []row{{1, "E-1", long, nil}}, "cuts": []int{12, 9}, "trail": noise(1, 403)})
	stored, _ := hex.DecodeString("7da2b797f165b8200f01060909020e0106020301040106030708020808090001040701030702070005202605000506060003020722466972657322052247617322060522452d342201620304000605010110060090030003002aaee7")
	if got, err := Apply(base, stored); err != nil || !bytes.Equal(got, text) {
		t.Errorf("it gives %s (%v); today's is %x", got, err, joinedDiff(base, text))
	}
}
