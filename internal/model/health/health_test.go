package health

import (
	"reflect"
	"testing"
)

func TestAReportSurvivesFieldsAndKindsThatTheHubDoesNotKnow(t *testing.T) {
	want := Report{Limited: 300, WaitingCalls: 2, Kinds: []Kind{MirrorDown, DiskFull}}
	sent := append([]byte{99, 2, 'v', '6'}, Report{300, 2, []Kind{MirrorDown, "<script>", DiskFull, DiskFull}}.Encode()...)
	got, err := Decode(sent)
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
	troubles := got.Troubles("p1")
	if Sort(troubles); troubles[0].Kind != DiskFull || !troubles[0].Grave || troubles[1].Grave {
		t.Errorf("the troubles are %+v", troubles)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Report{300, 2, []Kind{DiskHung}}.Encode())
	f.Add([]byte{kindTag, 200})
	f.Fuzz(func(t *testing.T, data []byte) {
		first, _ := Decode(data)
		if second, err := Decode(first.Encode()); err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("%+v became %+v, %v", first, second, err)
		}
	})
}
