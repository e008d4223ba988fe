package score

import (
	"fmt"
	"io"
	"text/tabwriter"
)

// Counts are the measures that are also kept for each epoch.
type Counts struct {
	// Wanted counts the places in the true top k, and ShownOnce those filled well.
	Wanted, ShownOnce int
	// ChatterRows counts the Rows that are nearly all chatter, and FarRows those that join far scenes.
	Rows, ChatterRows, FarRows int
	// TurnedIDs counts the times that an ID turned into another event.
	TurnedIDs                 int
	IDChanges, Merges, Splits int
}

func (c Counts) needless() int { return c.IDChanges + c.Merges + c.Splits }

// inEpoch returns what the i-th epoch added. A nil Result has no counts.
func (r *Result) inEpoch(i int) Counts {
	if r == nil {
		return Counts{}
	}
	a, b := r.upTo[i], Counts{}
	if i > 0 {
		b = r.upTo[i-1]
	}
	return Counts{
		a.Wanted - b.Wanted, a.ShownOnce - b.ShownOnce, a.Rows - b.Rows, a.ChatterRows - b.ChatterRows, a.FarRows - b.FarRows,
		a.TurnedIDs - b.TurnedIDs, a.IDChanges - b.IDChanges, a.Merges - b.Merges, a.Splits - b.Splits,
	}
}

// WriteEpochs writes a table with a line for each epoch, counted from 1.
func (r *Result) WriteEpochs(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	columns := func(prefix string) string {
		return fmt.Sprintf("%[1]strue\t%[1]sonce\t%[1]slinked\t%[1]srows\t%[1]schatter\t%[1]sfar\t%[1]sturned\t%[1]sneedless\t", prefix)
	}
	fmt.Fprintf(table, "epoch\t%s%s\n", columns(""), columns("d_"))
	cells := func(i int, measured, ceiling *Result) string {
		c, linked := measured.inEpoch(i), "-"
		if ceiling != nil {
			linked = fmt.Sprint(ceiling.inEpoch(i).ShownOnce)
		}
		return fmt.Sprintf("%d\t%d\t%s\t%d\t%d\t%d\t%d\t%d\t", c.Wanted, c.ShownOnce, linked, c.Rows, c.ChatterRows, c.FarRows, c.TurnedIDs, c.needless())
	}
	var districtsLinked *Result
	if r.Linked != nil {
		districtsLinked = r.Linked.Districts
	}
	for i := range r.upTo {
		fmt.Fprintf(table, "%d\t%s%s\n", i+1, cells(i, r, r.Linked), cells(i, r.Districts, districtsLinked))
	}
	return table.Flush()
}
