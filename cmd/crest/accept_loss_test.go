package main

import (
	"strings"
	"testing"
)

func TestAcceptLoss(t *testing.T) {
	l, run := ruledHub(t)
	got := run(acceptLossCommand(), "p0|--by|ops|--note|new disk")
	if losses := l.Losses(); !strings.Contains(got, "report 10") || !l.Marks()["p0"].Accepted || l.Marks()["p0"].Cut > 0 || len(losses) != 1 || losses[0].By != "ops" {
		t.Errorf("printed %q, with losses %+v", got, losses)
	}
}
