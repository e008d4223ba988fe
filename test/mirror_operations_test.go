package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"crest/internal/cloudlet/status"
	"crest/internal/model/report"
)

func (m *mirrored) startOperation(args ...string) {
	m.t.Helper()
	if out, err := m.crest(append([]string{"operation", "start", "--dir", m.Dir, "--wait", "0s"}, args...)...); err != nil {
		m.t.Fatal(out, err)
	}
}

// A new disk knows of no drill until its mirror is back, so its form does not say that this is an exercise.
func TestAPleaThatANewDiskHoldsDuringADrillArrivesAndIsReal(t *testing.T) {
	for _, returnsInTheDrill := range []bool{true, false} {
		t.Run(fmt.Sprint("the mirror is back in the drill: ", returnsInTheDrill), func(t *testing.T) {
			m := startMirrored(t)
			awaitCall := func(words string) {
				m.awaitReply(http.MethodGet, m.Cluster.Hubs[0].URL+"/v1/calls", m.Token, "", words)
			}
			plead := func(id, street string) {
				m.send(0, &report.Report{ID: id, Reporter: id, Text: "We are trapped at 12 " + street, Danger: true})
			}
			m.await("complete", complete)
			m.startOperation("spring", "--drill")
			m.awaitReply(http.MethodGet, m.Cluster.Hubs[0].URL+"/v1/rankings/latest", m.Token, "", `"complete":true`)
			plead("actor", "Elm Street")
			awaitCall("Elm Street")
			m.awaitCaughtUp()
			m.halt(m.mirror)
			m.swapDisk(m.cloudlet, "")
			m.cloudlet.Revive()
			m.awaitStatus("holding", func(s status.Cloudlet) bool { return s.Reports == "held" })
			plead("ana", "Oak Avenue")
			awaitCall("Oak Avenue")
			if returnsInTheDrill {
				m.mirror.Revive()
				awaitCall(`"seq":2`)
			}
			m.startOperation("storm")
			m.mirror.Revive()
			awaitCall("Oak Avenue")
			m.await("complete", complete)
			if calls := m.read("/v1/calls"); strings.Contains(calls, "Elm Street") {
				t.Errorf("the storm has the actor's call: %s", calls)
			}
		})
	}
}

// An older disk knows of the drill, so its form says that this is an exercise while it holds reports for its mirror.
func TestAnActorsCallThatAnOlderDiskHoldsEndsWithTheDrill(t *testing.T) {
	m := startMirrored(t)
	awaitCall := func(words string) {
		m.awaitReply(http.MethodGet, m.Cluster.Hubs[0].URL+"/v1/calls", m.Token, "", words)
	}
	plead := func(id, reporter, street string) {
		m.send(0, &report.Report{ID: id, Reporter: reporter, Text: "We are trapped at 12 " + street, Danger: true})
	}
	m.await("complete", complete)
	m.startOperation("spring", "--drill")
	m.awaitReply(http.MethodGet, m.Cluster.Hubs[0].URL+"/v1/rankings/latest", m.Token, "", `"complete":true`)
	older := m.image(m.cloudlet)
	m.post("a")
	m.awaitCaughtUp()
	m.halt(m.mirror)
	m.swapDisk(m.cloudlet, older)
	m.cloudlet.Revive()
	m.awaitStatus("holding", func(s status.Cloudlet) bool { return s.Reports == "held" })
	plead("1", "actor", "Elm Street")
	plead("2", "actor", "Ash Street")
	awaitCall("Ash Street")
	const clocksMayDiffer = 2 * time.Second // A cut is exact to half of that.
	time.Sleep(clocksMayDiffer)
	m.startOperation("storm")
	time.Sleep(clocksMayDiffer)
	plead("3", "ana", "Oak Avenue")
	awaitCall("Oak Avenue")
	if calls := m.read("/v1/calls"); strings.Contains(calls, "actor") {
		t.Errorf("the storm has the actor's call: %s", calls)
	}
}
