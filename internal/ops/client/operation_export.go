package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"

	"crest/internal/model/operation"
)

// exporter reads one operation through the API, so the files have what a token may see.
type exporter struct {
	ctx      context.Context
	hub      *Client
	prefix   string
	redacted bool
}

// ExportOperation writes an operation's rankings, calls and decisions into an empty folder. A redacted export is what a viewer sees.
// It returns how many possible pleas it lacks, whose texts never left their cloudlets.
func (c *Client) ExportOperation(ctx context.Context, o operation.Listed, dir string, redacted bool) (unfetched int, _ error) {
	e := exporter{ctx, c, "/v1/operations/" + url.PathEscape(o.Name), redacted}
	files := map[string]func(io.Writer) error{
		"rankings.jsonl":  e.rankings,
		"calls.jsonl":     e.calls,
		"calls.csv":       e.copying("/calls.csv?state=all"),
		"incidents.jsonl": e.incidents,
		"changes.json":    e.copying("/changes?after=0"),
	}
	if !redacted {
		files["rulings.json"], files["timeline.csv"] = e.copying("/rulings"), e.copying("/timeline.csv")
	}
	for name, write := range files {
		if err := writeExported(filepath.Join(dir, name), o.Drill, write); err != nil {
			return 0, err
		}
	}
	var list struct{ Counts struct{ Unfetched int } }
	if err := e.decode("/calls?limit=1", &list); err != nil {
		return 0, err
	}
	return list.Counts.Unfetched, writeExported(filepath.Join(dir, "operation.json"), o.Drill, func(w io.Writer) error {
		o.Unreached = []string{}
		return json.NewEncoder(w).Encode(struct {
			operation.Listed
			Redacted  bool `json:"redacted"`
			Unfetched int  `json:"unfetched_possible_pleas,omitempty"`
		}{o, redacted, list.Counts.Unfetched})
	})
}

func writeExported(path string, isDrill bool, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(file)
	if isDrill && filepath.Ext(path) != ".csv" {
		err = write(exerciseLines{w})
	} else {
		err = write(w)
	}
	if err := errors.Join(err, w.Flush(), file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("%s: %w", filepath.Base(path), err)
	}
	return nil
}

// exerciseLines marks each JSON object, which it gets in one piece. A real call is no exercise. The API marks a drill's JSON only in a header.
type exerciseLines struct{ io.Writer }

func (w exerciseLines) Write(object []byte) (int, error) {
	var row struct{ Real bool }
	if err := json.Unmarshal(object, &row); err != nil {
		return 0, err
	}
	_, err := fmt.Fprintf(w.Writer, `{"exercise":%t,%s`, !row.Real, object[1:])
	return len(object), err
}

func (e exporter) read(path string) ([]byte, error) {
	return e.hub.read(e.ctx, request{method: http.MethodGet, path: e.prefix + path, asViewer: e.redacted})
}

func (e exporter) decode(path string, into any) error {
	data, err := e.read(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, into)
}

func (e exporter) copying(path string) func(io.Writer) error {
	return func(w io.Writer) error {
		data, err := e.read(path)
		if err == nil {
			_, err = w.Write(data)
		}
		return err
	}
}

// rankings writes the newest revision of each epoch, followed by its districts'.
func (e exporter) rankings(w io.Writer) error {
	var all struct {
		Epochs    []int64
		Districts []struct{ ID string }
		Former    []string `json:"former_districts"`
	}
	if err := errors.Join(e.decode("/epochs", &all), e.decode("/districts", &all)); err != nil {
		return err
	}
	districts := all.Former
	for _, d := range all.Districts {
		districts = append(districts, d.ID)
	}
	for _, epoch := range all.Epochs {
		if err := e.copying(fmt.Sprint("/rankings/", epoch))(w); err != nil {
			return err
		}
		for _, id := range districts {
			// A district may have been added later, or removed.
			if err := e.copying(fmt.Sprintf("/districts/%s/rankings/%d", url.PathEscape(id), epoch))(w); err != nil && !errors.Is(err, ErrNotFound) {
				return err
			}
		}
	}
	return nil
}

// eachID goes through the pages of a list.
func (e exporter) eachID(path string, visit func(id string) error) error {
	for after := ""; ; {
		var page struct {
			Calls, Incidents []struct{ ID string }
			Counts           struct{ Partial bool }
			Next             string
		}
		if err := e.decode(path+after, &page); err != nil {
			return err
		}
		if page.Counts.Partial {
			return &Error{Status: http.StatusServiceUnavailable, Message: "the hub is still sorting that operation's calls; try again in a moment"}
		}
		for _, row := range append(page.Calls, page.Incidents...) {
			if err := visit(row.ID); err != nil {
				return err
			}
		}
		if after = "&after=" + url.QueryEscape(page.Next); page.Next == "" {
			return nil
		}
	}
}

func (e exporter) incidents(w io.Writer) error {
	return e.eachID("/incidents?status=all", func(id string) error { return e.copying("/incidents/" + url.PathEscape(id))(w) })
}

// calls writes each row with all of its history, and then the texts that crest could not read and the possible pleas.
func (e exporter) calls(w io.Writer) (err error) {
	written := map[string]bool{}
	for _, kind := range []string{"", "&kind=unread", "&kind=doubtful"} {
		err = errors.Join(err, e.eachID("/calls?state=all"+kind, func(id string) error {
			if written[id] {
				return nil
			}
			written[id] = true
			row, err := e.wholeCall(id)
			if err != nil {
				return err
			}
			return json.NewEncoder(w).Encode(row)
		}))
	}
	return err
}

// wholeCall joins the pages of a row's history.
func (e exporter) wholeCall(id string) (row map[string]json.RawMessage, _ error) {
	path := "/calls/" + url.PathEscape(id)
	data, err := e.read(path)
	var first struct {
		Version, Moved int
		History        []json.RawMessage
	}
	if err := errors.Join(err, json.Unmarshal(data, &row), json.Unmarshal(data, &first)); err != nil {
		return nil, err
	}
	for history := &first.History; first.Version-len(*history) > first.Moved; {
		var earlier struct{ History []json.RawMessage }
		if err := e.decode(fmt.Sprint(path, "?through=", first.Version-len(*history)), &earlier); err != nil || len(earlier.History) == 0 {
			return row, err
		}
		*history = append(*history, earlier.History...)
		row["history"], _ = json.Marshal(history) // It was JSON.
	}
	return row, nil
}
