package ledger

import (
	"encoding"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
)

// The standard encoder writes the ledger, and another library reads it. A field
// that they treated differently would be lost at a follower or in a restart.
func TestUnpackReadsWhatTheStandardDecoderReads(t *testing.T) {
	t.Parallel()
	for _, v := range []any{command{}, fact{}, step.State{}, step.Snapshot{}, ranking.Ranking{}, ranking.Step{}, rules.Rules{}, map[string]Mark{}} {
		kind, compared := reflect.TypeOf(v), 0
		for seed := uint64(0); seed < 400 || compared < 10 && seed < 4000; seed++ {
			written, want, got := reflect.New(kind), reflect.New(kind).Interface(), reflect.New(kind).Interface()
			fillAtRandom(rand.New(rand.NewPCG(seed, 0)), written.Elem(), 0)
			data, err := json.Marshal(written.Interface())
			if err != nil || json.Unmarshal(data, want) != nil {
				continue // a type with a text form of its own has refused its random value
			}
			compared++
			if err := unpack(compressor.EncodeAll(data, nil), got); err != nil || !reflect.DeepEqual(got, want) {
				read, _ := json.Marshal(got)
				t.Fatalf("%v, seed %d: %v\n%s\nis read as\n%s", kind, seed, err, data, read)
			}
		}
		if compared < 10 {
			t.Errorf("only %d values of %v could be compared", compared, kind)
		}
	}
}

// fillAtRandom leaves about a fifth of the parts zero.
func fillAtRandom(r *rand.Rand, v reflect.Value, depth int) {
	if !v.CanSet() && v.Kind() != reflect.Struct || depth > 12 || depth > 0 && r.IntN(5) == 0 {
		return
	}
	fresh := func(kind reflect.Type) reflect.Value {
		part := reflect.New(kind).Elem()
		fillAtRandom(r, part, depth+1)
		return part
	}
	switch kind := v.Type(); {
	case kind == reflect.TypeFor[time.Time]() && v.CanSet():
		v.Set(reflect.ValueOf(time.Unix(0, r.Int64()).UTC()))
	case (v.CanInt() || v.CanUint()) && kind.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
		v.Set(reflect.ValueOf(1 + r.IntN(2)).Convert(kind)) // it may index a list of names
	case v.CanInt():
		v.SetInt(int64(r.Uint64()) >> r.IntN(64))
	case v.CanUint():
		v.SetUint(r.Uint64() >> r.IntN(64))
	case v.CanFloat():
		v.SetFloat(r.NormFloat64())
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString([]string{"bridge", "<\"ñ\\\n\x00\u2028🌊>", "\xff"}[r.IntN(3)])
	case v.Kind() == reflect.Pointer:
		v.Set(fresh(kind.Elem()).Addr())
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fillAtRandom(r, v.Field(i), depth+1)
		}
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(kind, 0, 0))
		for range r.IntN(3) {
			v.Set(reflect.Append(v, fresh(kind.Elem())))
		}
	case v.Kind() == reflect.Array:
		for i := range v.Len() {
			v.Index(i).Set(fresh(kind.Elem()))
		}
	case v.Kind() == reflect.Map:
		v.Set(reflect.MakeMap(kind))
		for range r.IntN(3) {
			v.SetMapIndex(fresh(kind.Key()), fresh(kind.Elem()))
		}
	}
}
