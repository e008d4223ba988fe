package importer

import (
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"crest/internal/model/report"
)

// readsAs checks a CSV file without quotes, and the workbook with the same cells.
func readsAs(t *testing.T, file string, want ...report.Report) {
	t.Helper()
	var rows [][]any
	for line := range strings.Lines(file) {
		var row []any
		for cell := range strings.SplitSeq(strings.TrimSpace(line), ",") {
			row = append(row, cell)
		}
		rows = append(rows, row)
	}
	forms := []string{file}
	if !strings.Contains(file, `"`) {
		forms = append(forms, workbook(nil, sheet{"Log", rows}))
	}
	for i, form := range forms {
		got, log, err := preview(t, form, Options{})
		if diff := cmp.Diff(want, got, cmpopts.IgnoreFields(report.Report{}, "ID")); err != nil || diff != "" {
			t.Errorf("%q, form %d: %v\n%s(-want +got):\n%s", file, i, err, log, diff)
		}
	}
}

func TestNoTitleIsTakenForTheHeader(t *testing.T) {
	call := report.Report{Text: "Fire", Place: "Elm St", Reporter: "5045550101", Contact: "504-555-0101"}
	for _, title := range []string{
		"Report,Hurricane call log,Night desk,Page one\n", "Report,Hurricane call log,Night desk,Page one\n\n", "Summary,Calls,Night desk,Page one\n,,,\n",
		"Caller,Caller,Incident,Description\n", "Report,Hurricane call log\nDate,2026-09-14\n", strings.Repeat("Shift,Night\n", 6),
	} {
		for _, header := range []string{"Caller name,Callback phone,Where,What happened\n", "Name,Phone,Address,Message\n"} {
			readsAs(t, title+header+"Ana,504-555-0101,Elm St,Fire", call)
		}
	}
	for _, title := range []string{"Report,Hurricane call log\nDate,2026-09-14\n", "Subject,Storm\n\n", "Report,Storm\n"} {
		readsAs(t, title+"Address,Message\nElm St,Fire", report.Report{Text: "Fire", Place: "Elm St"})
	}
}

func TestNoFirstRowIsTakenForTheHeader(t *testing.T) {
	readsAs(t, "What happened?,Reach you by?,Line?\nGas,Text,Mobile\nFire,Call,Landline", report.Report{Text: "Gas"}, report.Report{Text: "Fire"})
	readsAs(t, "Message,Reach\nA crash happened,by phone\nFire,504-555-0101", report.Report{Text: "A crash happened"}, report.Report{Text: "Fire"})
	readsAs(t, "Message,Reach\n\nA crash happened,by phone\nFire,none", report.Report{Text: "A crash happened"}, report.Report{Text: "Fire"})
}

func TestOnlyTheScenesColumnsMakeItsPlace(t *testing.T) {
	scene := report.Report{Text: "Fire", Place: "12 Elm St"}
	for _, other := range []string{"Where are you now?", "Address of caller", "Where did you hear about this form?", "Caller/Address", "Location of shelter"} {
		readsAs(t, "Text,"+other+",Address\nFire,Egret School,12 Elm St", scene)
		readsAs(t, "Text,"+other+",Where is the emergency?\nFire,Egret School,12 Elm St", scene)
	}
	for _, more := range []string{"Address 2", "Landmark", "Location of the incident", "Where is it?", "Where exactly?"} {
		readsAs(t, "Text,Address,"+more+"\nFire,12 Elm St,the mill", report.Report{Text: "Fire", Place: "12 Elm St, the mill"})
	}
	readsAs(t, "Text,Where are you now?\nFire,12 Elm St", scene)
}

func TestANoWithARemarkMakesNoCall(t *testing.T) {
	for cell, want := range map[string]report.Report{
		"No, everyone is out": {Text: "Tree. everyone is out"}, "No - property only": {Text: "Tree. property only"},
		"No / Non": {Text: "Tree"}, "no_danger": {Text: "Tree"}, "Not at this time": {Text: "Tree"}, "No one is in danger": {Text: "Tree"}, "Nobody": {Text: "Tree"},
		"No - two are trapped next door": {Text: "Tree. Life in danger: No - two are trapped next door", Danger: true},
		"No, nobody is hurt":             {Text: "Tree. nobody is hurt"},
		"No, but the water is rising":    {Text: "Tree. Life in danger: No, but the water is rising", Danger: true},
		"No (not sure)":                  {Text: "Tree. Life in danger: No (not sure)", Danger: true},
		"No idea":                        {Text: "Tree. Life in danger: No idea", Danger: true},
		"No way out":                     {Text: "Tree. Life in danger: No way out", Danger: true},
		"No one can get out":             {Text: "Tree. Life in danger: No one can get out", Danger: true},
		"No/Yes":                         {Text: "Tree. Life in danger: No/Yes", Danger: true},
		"No-one answers":                 {Text: "Tree. Life in danger: No-one answers", Danger: true},
	} {
		readsAs(t, "Text,Life in danger\nTree,\""+cell+`"`, want)
	}
}

func TestAQuestionForTheSendersPhoneMakesAReporter(t *testing.T) {
	own := report.Report{Text: "Fire", Reporter: "5045550101", Contact: "504-555-0101"}
	for _, name := range []string{"Phone number where we can reach you", "Phone (with area code)", "Daytime phone", "Phone number (digits only)", "Telephone for follow-up"} {
		readsAs(t, "Text,"+name+"\nFire,504-555-0101", own)
	}
	readsAs(t, "deviceid,Text,phonenumber,Colour,_uuid\nx,Fire,504-555-0101,,a", own)
	for _, name := range []string{"Phone (crew)", "Phone of your neighbour", "Phone where the crew can be reached", "Phone for Engine 4", "Crew phone", "Phone (your next of kin)"} {
		readsAs(t, "Text,"+name+"\nFire,504-555-0101", report.Report{Text: "Fire", Contact: "504-555-0101 [" + name + "]"})
	}
	readsAs(t, "deviceid,phonenumber,Text\nx,504-555-0101,Fire", report.Report{Text: "Fire", Contact: "504-555-0101 [phonenumber]"})
}

func TestATicketsNumberIsNoPhone(t *testing.T) {
	for _, ticket := range []string{"2026-09-0001", "26-09-0001", "1000234"} {
		file := "Number,Contact,Message\n" + ticket + ",504-555-0101,Fire\n" + ticket + ",,Gas"
		readsAs(t, file, report.Report{Text: "Fire", Reporter: "5045550101", Contact: "504-555-0101"}, report.Report{Text: "Gas"})
		if got, _, _ := preview(t, file, Options{}); len(got) == 0 || got[0].ID != ticket {
			t.Errorf("%s is not the id of %+v", ticket, got)
		}
	}
	readsAs(t, "Number,Message\n2026-09-0001,Fire", report.Report{Text: "Fire"})
	readsAs(t, "Number,Contact,Message\n504-555-0101,Ana,Fire", report.Report{Text: "Fire", Reporter: "5045550101", Contact: "504-555-0101, Ana"})
}
