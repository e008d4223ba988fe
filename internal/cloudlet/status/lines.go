package status

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"crest/internal/cloudlet/newcomer"
	"crest/internal/link"
)

// Level is how much attention a line needs.
type Level string

// A Fault keeps reports from being saved, kept safe or counted.
const (
	OK      Level = "ok"
	Warning Level = "warning"
	Fault   Level = "fault"
)

const (
	// notableSkewS is more than a link's delay explains.
	notableSkewS = 5
)

// Line is one fact for a person, with the remedy if it is bad.
type Line struct {
	Name  string
	Level Level
	Text  string
}

// NewLine formats a line's text.
func NewLine(name string, level Level, format string, args ...any) Line {
	return Line{name, level, fmt.Sprintf(format, args...)}
}

// Title names the node.
func (c Cloudlet) Title() string { return "cloudlet " + c.ID }

// Title names the node.
func (m Mirror) Title() string { return "mirror of " + m.Of }

// Lines describes the cloudlet.
func (c Cloudlet) Lines() []Line {
	lines := []Line{c.reportsLine(), c.linkLine(), c.Clock.Line(), c.Disk.Line(), c.Backlog.line(), c.budgetLine(), c.Mirror.line()}
	if c.WaitingCalls > 0 {
		lines = append(lines, NewLine("calls", Warning, "%d life-safety calls wait for the link", c.WaitingCalls))
	}
	if c.Unwitnessed {
		lines = append(lines, NewLine("witness", Fault, `it cannot be written, so a lost or rolled-back folder may go unnoticed; set "witness" to a file that can be`))
	}
	if l := c.Limited; l.Reports > 0 && time.Since(l.At) < newcomer.Recent {
		lines = append(lines, NewLine("senders", Warning,
			`%d reports met the limit on new reporters, the last from %s; if many people share that address, add it to "gateways"`,
			l.Reports, l.Address))
	}
	if r := c.Refused; r.Requests > 0 && time.Since(r.At) < newcomer.Recent {
		lines = append(lines, NewLine("network", Warning,
			`%d requests were refused as not local, the last from %s; if phones are there, list their networks as "local"`, r.Requests, r.Address))
	}
	return lines
}

// Lines describes the mirror.
func (m Mirror) Lines() []Line {
	linked := NewLine("link", OK, "its cloudlet is connected")
	if !m.Linked {
		linked = NewLine("link", Fault, "its cloudlet is not connected; check that it runs, and the network between them")
	}
	return []Line{m.line(), linked, m.Disk.Line()}
}

func (c Cloudlet) reportsLine() Line {
	if c.Reports != "saved" {
		return NewLine("reports", Fault, "%d saved and %d held; new ones are %s until the mirror confirms the log", c.Saved, c.Held, c.Reports)
	}
	return c.line()
}

func (c Cloudlet) linkLine() Line {
	if c.Reports != "saved" && !c.Link.Up {
		return NewLine("link", Warning, "not in use until the mirror confirms the log")
	}
	return c.Link.line()
}

func (l Log) line() Line {
	if l.Lost > 0 {
		return NewLine("reports", Warning, "%d saved; %d were given up as damaged or lost; check the disk", l.Saved, l.Lost)
	}
	return NewLine("reports", OK, "%d saved", l.Saved)
}

func (l Link) line() Line {
	remedy := cmp.Or(l.Trouble, "check the uplink, --hubs, and that the cloudlet is enrolled")
	switch {
	case l.SilentS == nil:
		return NewLine("link", Fault, "no hub has been reached since the start; %s", remedy)
	case l.Overdue:
		return NewLine("link", Warning, "the hub has stopped answering, and was last heard %s ago; %s", Span(*l.SilentS), remedy)
	case l.Via != "":
		return NewLine("link", Warning, "up through the neighbour at %s; the hub was heard %s ago; check this cloudlet's own uplink", l.Via, Span(*l.SilentS))
	case l.OverTCP:
		return NewLine("link", Warning, "up by TCP, which is slower; the hub was heard %s ago; let UDP through to the hubs", Span(*l.SilentS))
	case !l.Up:
		return NewLine("link", Fault, "down; a hub was last heard %s ago; %s", Span(*l.SilentS), remedy)
	}
	return NewLine("link", OK, "up; the hub was heard %s ago", Span(*l.SilentS))
}

// Line describes the clock.
func (c Clock) Line() Line {
	if c.SkewS == nil {
		return NewLine("clock", Warning, "no hub has given the time in this boot; reports get theirs on contact")
	}
	direction := "ahead of"
	if *c.SkewS < 0 {
		direction = "behind"
	}
	skew := fmt.Sprintf("skew: this machine is %s %s the cluster's time", Span(math.Abs(*c.SkewS)), direction)
	if math.Abs(*c.SkewS) > notableSkewS {
		return NewLine("clock", Warning, "%s; rankings go by the latter, so only the log's timestamps are off", skew)
	}
	return Line{"clock", OK, skew}
}

// Line describes the disk.
func (d Disk) Line() Line {
	free := Bytes(d.FreeBytes) + " free"
	switch d.State {
	case "low":
		return NewLine("disk", Warning, "%s; free space before photos are refused", free)
	case "text-only":
		return NewLine("disk", Fault, "%s, so photos are refused; free space", free)
	case "hung":
		return NewLine("disk", Fault, "it does not answer, so reports are refused; check it")
	case "full":
		return NewLine("disk", Fault, "%s, so reports are refused, but for pleas for help while a reserve lasts; free space", free)
	case "failing":
		return NewLine("disk", Fault, "%s, but it fails writes, so reports are refused; check it", free)
	}
	return Line{"disk", OK, free}
}

func (b Backlog) line() Line {
	text := fmt.Sprintf("%d reports wait for a ranking", b.Reports)
	if b.OldestS != nil {
		text += ", the oldest for " + Span(*b.OldestS)
	}
	if b.Overdue {
		return NewLine("backlog", Fault, "%s; the hub's list of missing cloudlets gives the reason", text)
	}
	return Line{"backlog", OK, text}
}

func (c Cloudlet) budgetLine() Line {
	b := c.Budget
	sentDay := max(b.SentDay, b.SentEpoch) // The epoch's count outlasts a restart, and the day's may not.
	text := fmt.Sprintf("%s of %s sent in the last epoch, %s received; %s", Bytes(b.SentEpoch), Bytes(b.BudgetBytes), Bytes(b.ReceivedEpoch), Bytes(sentDay))
	if b.DailyBytes > 0 {
		text += " of " + Bytes(b.DailyBytes)
	}
	text += " sent in the last day"
	if NearlySpent(b) {
		return NewLine("budget", Warning, "%s; nearly spent, so photos or rankings may wait", text)
	}
	return Line{"budget", OK, text}
}

// NearlySpent reports whether a link has used nine tenths of either budget.
func NearlySpent(u link.Usage) bool {
	nearly := func(sent, limit int64) bool { return limit > 0 && sent > limit-limit/10 }
	return nearly(u.SentEpoch, u.BudgetBytes) || nearly(u.SentDay, u.DailyBytes)
}

func (c *Copy) line() Line {
	if c == nil {
		return NewLine("mirror", OK, "none, so this disk holds the only copy")
	}
	text := fmt.Sprintf("%s; %d reports are not on it yet", c.State, c.Unmirrored)
	if c.Error != "" {
		text += "; " + c.Error
	}
	switch c.State {
	case "in-step":
		return Line{"mirror", OK, text}
	case "catching-up", "restoring":
		return Line{"mirror", Warning, text}
	}
	return Line{"mirror", Fault, text}
}

// Span writes a number of seconds for a person.
func Span(seconds float64) string {
	switch {
	case seconds < 120:
		return fmt.Sprintf("%.1f s", seconds)
	case seconds < 2*3600:
		return fmt.Sprintf("%.0f min", seconds/60)
	case seconds < 48*3600:
		return fmt.Sprintf("%.1f h", seconds/3600)
	}
	return fmt.Sprintf("%.1f days", seconds/(24*3600))
}

// Bytes writes a size for a person.
func Bytes(n int64) string {
	size, units := float64(n)/1000, []string{"kB", "MB", "GB", "TB"}
	for size >= 1000 && len(units) > 1 {
		size, units = size/1000, units[1:]
	}
	return fmt.Sprintf("%.1f %s", size, units[0])
}
