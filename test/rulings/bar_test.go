package rulings

import (
	"reflect"
	"testing"

	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

func TestCloudletsHearWhenAFalseEventsReportsFade(t *testing.T) {
	t.Parallel()
	toldIfReportedIn := func(epoch int) catalog.Closing {
		s := newStory(t, 12)
		for i := range 7 {
			if i == epoch {
				s.tell(school)
			}
			s.next()
		}
		s.rule(rules.MarkFalse, "E-1")
		s.next()
		s.next()
		scheme, err := tally.NewScheme(&s.rules, s.fold.State().Catalog, nil)
		if err != nil {
			t.Fatal(err)
		}
		told := scheme.View().Closings[0]
		if told.Scope = (catalog.ScopeID{}); told.Bar == 0 {
			t.Fatal("the closing has no bar")
		}
		return told
	}
	if reflect.DeepEqual(toldIfReportedIn(0), toldIfReportedIn(6)) {
		t.Error("they hear the same of reports that fade six epochs apart")
	}
}
