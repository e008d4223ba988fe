package outage

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

// correct sends a reporter's correction of the report with a number, or its withdrawal if the scene is empty. It returns its own number.
func (r *rig) correct(cloudlet, number int, reporter string, s scene) (_ int, receipt string) {
	r.Helper()
	report, _ := r.compose(s, reporter)
	report["corrects_id"], report["withdraws"] = fmt.Sprint(number), s.text == ""
	data, _ := json.Marshal(report)
	return len(r.sent) - 1, string(r.post(cloudlet, "application/json", data))
}

func TestACorrectionReachesItsReportAtAnotherCloudlet(t *testing.T) {
	for name, f := range map[string]fault{
		"at once": func(*rig, int) func() { return func() {} },
		"cut":     cut,
		"killed, with the leader and the other cloudlet": func(r *rig, cloudlet int) func() {
			revive := kill(r, cloudlet)
			return func() {
				r.without(cloudlet)
				leader := r.nodes.Hubs[r.leader()]
				r.kill(leader)
				leader.Revive()
				kill(r, near)()
				revive()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, plan{hubs: 3})
			phones := r.tell(far, market, 6)
			r.tell(third, depot, 4)
			counts := func(atMarket, atDepot uint64) {
				r.Helper()
				r.await(fmt.Sprintf("%d report the market and %d the depot", atMarket, atDepot), func(p published) bool {
					return p.Complete && p.at(market).Reporters == atMarket && p.at(depot).Reporters == atDepot
				})
			}
			counts(6, 4)

			heal := f(r, far)
			moved, _ := r.correct(near, 0, phones[0], depot)
			if _, receipt := r.correct(near, 1, phones[1], scene{}); !strings.Contains(receipt, `"target":"elsewhere"`) {
				t.Errorf("the receipt does not say that nothing is replaced yet: %s", receipt)
			}
			r.correct(near, 2, "a stranger", scene{})
			heal()
			counts(4, 5)

			// Back at the first cloudlet, the phone names only its original.
			r.correct(far, 0, phones[0], market)
			counts(5, 4)
			r.correct(third, moved, phones[0], scene{})
			counts(4, 4)
		})
	}
}
