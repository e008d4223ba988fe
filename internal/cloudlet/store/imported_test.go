package store

import (
	"encoding/json"
	"testing"

	"crest/internal/model/report"
)

// The folder is as release 2a105fa left it, after some imports.
func TestALogOfFormat5OpensWholeAndIsMarkedOnceItHasRemarks(t *testing.T) {
	dir := released(t, "imported-2a105fa")
	s := openStore(t, dir)
	before := s.Head()
	_, _, err := s.Save(t.Context(), &report.Report{Text: "Help", Marks: "m", Remarks: "Pets: 2"}, nil)
	must(t, err)
	var onDisk state
	must(t, json.Unmarshal(s.disk.tape.State(), &onDisk))
	must(t, s.Close())
	all, err := scanAll(openStore(t, dir))
	must(t, err)
	if onDisk.Version != 6 || before < 30 || len(all) != int(before)+1 || all[0].Report.Place != "10 Elm St" || all[before].Report.Remarks != "Pets: 2" {
		t.Errorf("format %d has %+v", onDisk.Version, all)
	}
}
