package report

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

func TestUnknownFieldsWithValuesAreNamed(t *testing.T) {
	_, omitted, err := ParseWithOmitted([]byte("\uFEFF" + `{"Text": "Trapped", "water_cm": 40, "phone": "555 0100", "lat": 29.3, "note": null}`))
	if fmt.Sprint(omitted.Fields) != "[lat phone]" || err != nil {
		t.Errorf("got %v, %v", omitted, err)
	}
}

func TestDeepJSONIsRefusedWithLittleStack(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := Parse([]byte(`{"tags": ` + strings.Repeat("[", MaxJSONBytes-20)))
	if runtime.ReadMemStats(&after); err == nil || after.StackInuse > before.StackInuse+4<<20 {
		t.Errorf("stacks grew from %d to %d bytes, with %v", before.StackInuse, after.StackInuse, err)
	}
}
