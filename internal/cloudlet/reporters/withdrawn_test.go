package reporters

import (
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/learn"
	"crest/internal/step/tally"
)

func TestAReportThatIsWithdrawnAtOnceMakesNoNewReporter(t *testing.T) {
	r, said := rules.Default(), fire(0)
	reader, in := tally.NewReader(r), learn.Input{Rules: r, Epoch: 100}
	for i := range uint64(10) {
		in.Evidence = append(in.Evidence, learn.Evidence{Features: reader.Read(nil, &said), Reporter: i, Value: 1, Weight: 1})
	}
	known, _ := learn.Review(&catalog.Catalog{}, in)
	scheme, err := tally.NewScheme(r, known, nil)
	if err != nil {
		t.Fatal(err)
	}
	said.Reporter = "ann"
	log := sparseLog{{Seq: 1, Report: said}, {Seq: 2, Report: report.Report{Reporter: "ann", Corrects: 1, Withdraws: true}}}
	found, err := Search{Producer: "p0", Reader: reader, Scheme: scheme, Event: scheme.Events[0].ID, Through: 2}.FindsAnyone(t.Context(), log)
	if err != nil {
		t.Fatal(err)
	}
	if found {
		t.Error("its sender is a new reporter")
	}
}
