package api

import (
	"encoding"
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"crest/internal/hub/calls"
	"crest/internal/hub/inquiry"
	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
)

// A real reply shows only the fields that its case fills, so this goes by the types.
func TestTheOpenAPIFileNamesEveryFieldThatAReplyCanHave(t *testing.T) {
	file, err := openAPI()
	if err != nil {
		t.Fatal(err)
	}
	spec, err := openapi3.NewLoader().LoadFromData(file)
	if err != nil {
		t.Fatal(err)
	}
	for name, reply := range map[string]any{
		"Ranking": ranking.Ranking{}, "Steps": ranking.Steps{}, "EventDetails": event{}, "LateEvent": lateEvent{}, "ShiftEvent": shiftEvent{},
		"District": districtSummary{}, "Found": found{}, "HistoryPoint": historyPoint{}, "Change": announcement{}, "Progress": progress{}, "Hiding": shownHiding{},
		"Map": geography{}, "Loss": ledger.Loss{}, "Revocation": ledger.Revocation{}, "Member": listedMember{}, "Ruling": listedRuling{},
		"Calls": callsPage{}, "Call": calls.Row{}, "Reports": inquiry.Page{}, "Summary": summary{}, "Status": status{},
	} {
		compareFields(t, name, reflect.TypeOf(reply), spec.Components.Schemas[name].Value)
	}
}

func compareFields(t *testing.T, path string, of reflect.Type, schema *openapi3.Schema) {
	t.Helper()
	encodesItself := of.Implements(reflect.TypeFor[json.Marshaler]()) || of.Implements(reflect.TypeFor[encoding.TextMarshaler]())
	switch kind := of.Kind(); {
	case encodesItself:
	case kind == reflect.Pointer:
		compareFields(t, path, of.Elem(), schema)
	case kind == reflect.Slice && schema.Items != nil:
		compareFields(t, path, of.Elem(), schema.Items.Value)
	case kind == reflect.Map && schema.AdditionalProperties.Schema != nil:
		compareFields(t, path, of.Elem(), schema.AdditionalProperties.Schema.Value)
	case kind == reflect.Struct && len(schema.Properties) > 0:
		for field := range of.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			switch property := schema.Properties[name]; {
			case field.Anonymous && name == "":
				compareFields(t, path, field.Type, schema)
			case name == "-" || !field.IsExported():
			case path == "Ranking" && name == "districts": // only the ledger has it
			case property == nil:
				t.Errorf("%s lacks %s (%q)", path, field.Name, name)
			default:
				compareFields(t, path+"."+name, field.Type, property.Value)
			}
		}
	}
}
