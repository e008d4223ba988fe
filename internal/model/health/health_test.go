package health

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"

	"crest/internal/model/geo"
)

func TestAReportSurvivesFieldsAndKindsThatTheHubDoesNotKnow(t *testing.T) {
	want := Report{Limited: 300, WaitingCalls: 2, Kinds: []Kind{MirrorDown, DiskFull}}
	sent := append([]byte{99, 2, 'v', '6'}, Report{Limited: 300, WaitingCalls: 2, Kinds: []Kind{MirrorDown, "<script>", DiskFull, DiskFull}}.Encode()...)
	got, err := Decode(sent)
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
	troubles := got.Troubles("p1")
	if Sort(troubles); troubles[0].Kind != DiskFull || !troubles[0].Grave || troubles[1].Grave {
		t.Errorf("the troubles are %+v", troubles)
	}
}

var whole = Report{
	Limited: 300, WaitingCalls: 2, Kinds: []Kind{DiskHung}, Version: "v2", Release: 7, Mirror: "down", Settings: 1 << 40,
	Site: &geo.Point{Lat: 2931000, Lon: -8992000}, Gauges: Gauges{FreeMB: 21000, Errors: 3},
}

// The base protocol is frozen, so these bytes must always read the same.
func TestAReportKeepsItsBytes(t *testing.T) {
	const frozen = "0102ac0202010203096469736b2d68756e67040276320504646f776e06068080808080200708f0e4e502ffd3c908080388a4010901030a0107"
	data, _ := hex.DecodeString(frozen)
	if got, err := Decode(data); err != nil || !reflect.DeepEqual(got, whole) || !bytes.Equal(whole.Encode(), data) {
		t.Errorf("it reads %+v, %v, and writes %x", got, err, whole.Encode())
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(whole.Encode())
	f.Add([]byte{kindTag, 200})
	f.Fuzz(func(t *testing.T, data []byte) {
		first, _ := Decode(data)
		if second, err := Decode(first.Encode()); err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("%+v became %+v, %v", first, second, err)
		}
	})
}
