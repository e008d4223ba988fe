package checkup

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"crest/internal/cloudlet/status"
	"crest/internal/cloudlet/store"
	"crest/internal/hub/monitor"
	"crest/internal/link"
	"crest/internal/model/health"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// namedCloudlets is how many a line lists.
const namedCloudlets = 8

// hub is what is used of a hub's answer to GET /v1/status.
type hub struct {
	Hub, Role, Leader string
	Fresh             bool
	Damage            string
	Failure           *ranking.Failure
	Now               time.Time
	EpochMs           int64  `json:"epoch_ms"`
	ClockSkewMs       int64  `json:"clock_skew_ms"`
	ClockJumps        int    `json:"clock_jumps"`
	ClockWarning      string `json:"clock_warning"`
	Latest            *struct {
		Epoch    int64
		Complete bool
		Coverage string
	}
	Disk *struct {
		Free  int64 `json:"free_bytes"`
		Total int64 `json:"total_bytes"`
	}
	Backlog   ranking.Backlog
	Troubles  []health.Trouble
	Cloudlets []hubCloudlet
	// speaksForFleet means that the cloudlets themselves are not asked.
	speaksForFleet bool
}

type hubCloudlet struct {
	ID, State     string
	BacklogEpochs int64 `json:"backlog_epochs"`
	// Link is nil at a hub that does not lead.
	Link *struct {
		Up      bool
		Limited int64
		link.Usage
	}
}

func (h hub) lines() []status.Line {
	lines := append(h.troubleLines(), h.roleLine(), h.rankingLine(), h.clockLine())
	if h.Damage != "" {
		lines = append(lines, status.NewLine("ledger", status.Fault, "%s", h.Damage))
	}
	if f := h.Failure; f != nil {
		lines = append(lines, status.NewLine("step", status.Fault, "epoch %d: %s; undo any new ruling or rules, and report the error in this hub's log", f.Epoch, f.Effect))
	}
	if d := h.Disk; d != nil && !h.hasDiskTrouble() {
		disk := status.NewLine("disk", status.OK, "%s free", status.Bytes(d.Free))
		if store.SpaceState(d.Free, d.Total) != "ok" {
			disk = status.NewLine("disk", status.Warning, "%s; free space before rankings cannot be saved", disk.Text)
		}
		lines = append(lines, disk)
	}
	var behind, down, spent, limited, lost []string
	for _, c := range h.Cloudlets {
		if c.State == string(ranking.DataLost) {
			lost = append(lost, c.ID)
		}
		if c.BacklogEpochs > 0 {
			behind = append(behind, fmt.Sprintf("%s (%s for %s)", c.ID, c.State, epochs(c.BacklogEpochs)))
		}
		if c.Link != nil && !c.Link.Up && c.State != "retired" {
			down = append(down, c.ID)
		}
		if c.Link != nil && status.NearlySpent(c.Link.WithoutStandby()) {
			spent = append(spent, c.ID)
		}
		if c.Link != nil && c.Link.Limited > 0 {
			limited = append(limited, fmt.Sprintf("%s (%d reports)", c.ID, c.Link.Limited))
		}
	}
	lines = append(lines, listLine("backlog", "no cloudlet is behind", "behind", behind), h.uncountedLine())
	if len(lost) > 0 {
		line := listLine("lost", "", "put back the folders of these data-lost cloudlets, or run `crest accept-loss`", lost)
		line.Level = status.Fault
		lines = append(lines, line)
	}
	if h.Leader == h.Hub {
		lines = append(lines, listLine("link", "all are up", "down", down), listLine("budget", "all have room", "nearly spent", spent),
			listLine("senders", "no limit bites", "at the limit on new reporters", limited))
	}
	return lines
}

// faultsAtCloudlet are not grave, but fail a cloudlet that is asked itself.
var faultsAtCloudlet = []health.Kind{health.ReportsHeld, health.PhotosRefused, health.MirrorDown, health.Unwitnessed}

// troubleLines has a line for each text, with the nodes of which it is said.
func (h hub) troubleLines() (lines []status.Line) {
	for rest := h.Troubles; len(rest) > 0; {
		first := rest[0]
		var nodes []string
		for ; len(rest) > 0 && rest[0].Text == first.Text; rest = rest[1:] {
			nodes = append(nodes, rest[0].Node)
		}
		line := status.NewLine("trouble", status.Warning, "%s: %s", listOf(nodes), first.Text)
		if first.Grave || first.Kind == health.SecondCluster || h.speaksForFleet && slices.Contains(faultsAtCloudlet, first.Kind) {
			line.Level = status.Fault
		}
		lines = append(lines, line)
	}
	return lines
}

func (h hub) hasDiskTrouble() bool {
	return slices.ContainsFunc(h.Troubles, func(t health.Trouble) bool {
		return t.Node == h.Hub && (t.Kind == health.DiskHung || t.Kind == health.DiskFailing)
	})
}

func (h hub) retired() (ids []string) {
	for _, c := range h.Cloudlets {
		if h.Fresh && c.State == "retired" {
			ids = append(ids, c.ID)
		}
	}
	return ids
}

// fleetLine has a fault where asking the cloudlet itself would have found one.
func (h hub) fleetLine() status.Line {
	var silent []string
	for _, c := range h.Cloudlets {
		inService := c.State != "retired" && c.State != "revoked"
		if inService && (c.State == string(ranking.Unreachable) || c.Link != nil && !c.Link.Up) {
			silent = append(silent, c.ID)
		}
	}
	line := listLine("fleet", "every cloudlet answers the hub", "run `crest status --config` on those that do not answer the hub", silent)
	if len(silent) > 0 {
		line.Level = status.Fault
	}
	return line
}

func (h hub) roleLine() status.Line {
	switch {
	case !h.Fresh:
		return status.NewLine("role", status.Fault, "in touch with no leader; check the other hubs and the network between them")
	case h.Leader != h.Hub:
		return status.NewLine("role", status.OK, "follows %s, which knows the links", h.Leader)
	}
	return status.NewLine("role", status.OK, "%s", h.Role)
}

func (h hub) uncountedLine() status.Line {
	var owing []string
	for _, c := range h.Backlog.Cloudlets {
		switch {
		case c.Missing && c.Reports == 0:
			owing = append(owing, c.ID+" (unknown until it is back)")
		case c.Missing:
			owing = append(owing, fmt.Sprintf("%s (at least %d)", c.ID, c.Reports))
		default:
			owing = append(owing, fmt.Sprintf("%s (%d)", c.ID, c.Reports))
		}
	}
	line := listLine("past", "no ranking is owed", "reports in no ranking yet", owing)
	if n := int64(h.Backlog.Epochs); n > 0 && len(owing) > 0 {
		line.Text = fmt.Sprintf("%s to rank or revise; %s", epochs(n), line.Text)
	} else if n > 0 {
		line = status.NewLine("past", status.Warning, "%s to rank or revise", epochs(n))
	}
	return line
}

func (h hub) clockLine() status.Line {
	switch {
	case h.ClockWarning != "":
		return status.NewLine("clock", status.Warning, "%s", h.ClockWarning)
	case h.ClockJumps > 0:
		return status.NewLine("clock", status.Warning, "the wall clock has jumped %d times since the hub started, and was ignored", h.ClockJumps)
	}
	return status.Clock{SkewS: new(float64(h.ClockSkewMs) / 1000)}.Line()
}

func (h hub) rankingLine() status.Line {
	if h.Latest == nil {
		return status.NewLine("ranking", status.Warning, "none yet; the first follows the end of an epoch")
	}
	settings := rules.Settings{EpochMs: h.EpochMs}
	age := h.Now.Sub(settings.End(h.Latest.Epoch))
	line := status.NewLine("ranking", status.OK, "epoch %d ended %s ago; %s", h.Latest.Epoch, status.Span(age.Seconds()), h.Latest.Coverage)
	if age > settings.Epoch()+monitor.RankingPatience {
		line.Level, line.Text = status.Fault, line.Text+"; the next is overdue, so read the leading hub's log"
	} else if !h.Latest.Complete {
		line.Level = status.Warning
	}
	return line
}

func listLine(name, fine, trouble string, cloudlets []string) status.Line {
	if len(cloudlets) == 0 {
		return status.NewLine(name, status.OK, "%s", fine)
	}
	return status.NewLine(name, status.Warning, "%s: %s", trouble, listOf(cloudlets))
}

func listOf(nodes []string) string {
	list := strings.Join(nodes[:min(len(nodes), namedCloudlets)], ", ")
	if more := len(nodes) - namedCloudlets; more > 0 {
		list += fmt.Sprintf(" and %d more", more)
	}
	return list
}

func epochs(n int64) string {
	if n == 1 {
		return "an epoch"
	}
	return fmt.Sprint(n, " epochs")
}
