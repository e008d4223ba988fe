package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"

	"crest/internal/model/ranking"
	"crest/internal/workload"
)

// The files of a run's folder.
const (
	reportsFile = "acknowledged.jsonl"
	stepsFile   = "steps.json"
	labelsFile  = "labels.csv"
	matchesFile = "matches.jsonl"
)

// product runs the commands of the crest binary under test.
type product struct {
	program string
	dir     string // the run's folder
	// flags are those that init and rank share.
	flags []string
	// districtsFile is empty unless districts are ranked.
	districtsFile string
	k, districtK  int
}

func (p *product) path(name string) string { return filepath.Join(p.dir, name) }
func (p *product) clusterDir() string      { return p.path("cluster") }

func (p *product) command(ctx context.Context, args ...string) (stdout []byte, err error) {
	var out, messages bytes.Buffer
	cmd := exec.CommandContext(ctx, p.program, args...)
	cmd.Stdout, cmd.Stderr = &out, &messages
	if err := cmd.Run(); err != nil {
		if cmd.ProcessState == nil {
			return nil, fmt.Errorf("%w; build crest, and give its path as --crest", err)
		}
		return nil, fmt.Errorf("crest %s: %w: %s", args[0], err, bytes.TrimSpace(messages.Bytes()))
	}
	return out.Bytes(), nil
}

func newProduct(o Options, in *input, dir string) product {
	p := product{program: o.Crest, dir: dir, k: o.K, districtK: o.DistrictK}
	p.flags = []string{"--fleet", in.fleetFile, "--epoch", o.Epoch.String(), "--window", o.Window, "--k", strconv.Itoa(o.K)}
	if in.placesFile != "" {
		p.flags = append(p.flags, "--places", in.placesFile)
	}
	if o.DistrictK > 0 {
		p.districtsFile = filepath.Join(o.Workload, workload.DistrictsFile)
		p.flags = append(p.flags, "--districts", p.districtsFile, "--district-k", strconv.Itoa(o.DistrictK))
	}
	return p
}

func (p *product) init(ctx context.Context, hubs int) error {
	_, err := p.command(ctx, append([]string{"init", "--dir", p.clusterDir(), "--hubs", strconv.Itoa(max(hubs, 1))}, p.flags...)...)
	return err
}

// recompute adds the centralized computation's answers to the record. A
// command that fails is a violation, not an error.
func (p *product) recompute(ctx context.Context, rec *record) error {
	verified := make(chan error, 1)
	go func() {
		_, err := p.command(ctx, "verify", "--dir", p.clusterDir())
		verified <- err
	}()
	for _, err := range []error{p.rank(ctx, rec), <-verified, p.checkAnswers(ctx, rec)} {
		if err != nil {
			rec.failures = append(rec.failures, err.Error())
		}
	}
	return context.Cause(ctx)
}

func (p *product) rank(ctx context.Context, rec *record) error {
	args := append([]string{"rank", p.path(reportsFile), "--steps", p.path(stepsFile)}, p.flags...)
	if rec.hasPhotos() || len(rec.pages) > 0 {
		args = append(args, "--labels", p.path(labelsFile))
	}
	if p.districtsFile != "" {
		args = append(args, "--matches", p.path(matchesFile))
	}
	out, err := p.command(ctx, args...)
	if err == nil && p.districtsFile != "" {
		err = p.recount(rec)
	}
	if err != nil {
		return err
	}
	rec.central, rec.centralDistricts = map[revisionKey]*ranking.Ranking{}, map[districtKey]*ranking.Ranking{}
	for line := range bytes.Lines(out) {
		var r districtText
		err := json.Unmarshal(line, &r)
		if key := (revisionKey{r.Epoch, r.Revision}); r.District == "" {
			rec.central[key], err = &r.Ranking, cmp.Or(err, json.Unmarshal(r.Producers, &r.Ranking.Producers))
		} else {
			rec.centralDistricts[districtKey{key, r.District}] = r.abridged()
		}
		if err != nil {
			return fmt.Errorf("crest rank printed a line that is no ranking: %w", err)
		}
	}
	if len(rec.pages) > 0 {
		if err := rec.checkPages(p.path(labelsFile)); err != nil {
			return err
		}
	}
	if !rec.hasPhotos() {
		return nil
	}
	labels, err := os.Open(p.path(labelsFile))
	if err != nil {
		return err
	}
	defer labels.Close()
	return rec.countAvailablePhotos(labels)
}

// countAvailablePhotos reads the CSV epoch,producer,id,event. It counts a
// picture that was sent twice once, and none at a cloudlet that had a fault
// while its photos were awaited.
func (r *record) countAvailablePhotos(labels io.Reader) error {
	rows := csv.NewReader(labels)
	rows.FieldsPerRecord, rows.ReuseRecord = 4, true
	r.available = map[eventKey]int{}
	pictures := map[eventKey][]int{}
	for {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("the labels of crest rank: %w", err)
		}
		epoch, err := strconv.ParseInt(row[0], 10, 64)
		if err != nil {
			continue // the header
		}
		key, end := eventKey{epoch, row[3]}, r.end(epoch)
		for _, picture := range r.photosOf[reportKey{row[1], row[2]}] {
			if known := pictures[key]; len(known) < photosWanted && !slices.Contains(known, picture) && r.healthy(row[1], end, end.Add(r.settle)) {
				pictures[key] = append(known, picture)
				r.available[key]++
			}
		}
	}
}
