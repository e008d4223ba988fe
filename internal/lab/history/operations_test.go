package history

import "testing"

func TestARetriedPleaIsADrillsOnceItsCloudletHasSaidSo(t *testing.T) {
	for name, c := range map[string]struct {
		warnedAt string
		warned   float64
		broken   int
	}{
		"it had warned":       {"a", 110, 1},
		"it warned later":     {"a", 130, 0},
		"another had warned":  {"b", 110, 0},
		"in an earlier drill": {"a", 50, 0},
	} {
		s := Season{
			Operations: []Played{{Name: "first", Drill: true}, {Name: "drill", Drill: true, Started: at(100)}, {Name: "storm", Started: at(200), Shown: map[string]bool{"plea": true}}},
			Words: []Word{
				{Cloudlet: c.warnedAt, Sent: at(c.warned), Saved: at(c.warned)},
				{Mark: "plea", Cloudlet: "a", IsPlea: true, Retried: true, Sent: at(120), Saved: at(125)},
			},
		}
		if broken, _ := s.Judge(); len(broken) != c.broken {
			t.Errorf("%s: %v", name, broken)
		}
	}
}
