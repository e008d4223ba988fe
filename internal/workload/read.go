package workload

import (
	"errors"
	"fmt"
	"io"

	"crest/internal/base/table"
	"crest/internal/model/reportfile"
)

// ReadLines calls fn with each report of a reports.jsonl file, in order. It stops
// at the first bad line or error from fn, and names that line.
func ReadLines(r io.Reader, fn func(Line) error) error {
	return read(r, reportfile.Options{}, func(l Line, _ string) error { return fn(l) })
}

// ReadTruth is ReadLines with each report's real event. It is for scoring code only.
func ReadTruth(r io.Reader, fn func(l Line, truth string) error) error {
	return read(r, reportfile.Options{Truth: true}, fn)
}

func read(r io.Reader, o reportfile.Options, fn func(Line, string) error) error {
	err := reportfile.Stream(r, o, func(row *reportfile.Row) error {
		line, err := LineOf(row)
		if err == nil {
			err = fn(line, row.Truth)
		}
		if err != nil {
			return fmt.Errorf("%v: %w", row.At, err)
		}
		return nil
	})
	if errors.Is(err, table.ErrEmpty) {
		return nil
	}
	return err
}

// LineOf refuses a row that does not say where and when it was received. A seq may stand in for the time.
func LineOf(row *reportfile.Row) (Line, error) {
	err := row.Err
	switch {
	case err != nil:
	case row.Producer == "":
		err = errors.New(`no "producer": give the id of the cloudlet that received the report`)
	case row.BadReceived != "":
		err = fmt.Errorf(`"received" is not a time that can be read for certain, but %.40q: write it like 2027-01-05T10:03:00Z`, row.BadReceived)
	case row.Received.IsZero() && row.Seq == 0:
		err = errors.New(`no "received": give the time of arrival, such as 2027-01-05T10:03:00Z`)
	}
	return Line{Report: row.Report, Producer: row.Producer, Received: row.Received, PhotoCount: row.PhotoCount, Seq: row.Seq}, err
}
