package history

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"time"
)

// Record is one run. Every time in it is by the recorder's clock, but for those
// inside the hubs' answers.
type Record struct {
	Seed     uint64
	Settings Settings
	// Skew is how far the recorder's clock may be from the hubs'. Slack is added to
	// every deadline, for an overloaded machine or very short epochs.
	Skew, Slack time.Duration
	// Stall is the longest that the recorder woke late, and DiskStall that it waited for the cluster's disk. They show an overloaded machine.
	Stall, DiskStall time.Duration
	// Jump is how far this machine's wall clock moved against its uptime. The fleet ignores that, so its times no longer match the recorder's.
	Jump        time.Duration `json:",omitempty"`
	Interrupted bool          `json:",omitempty"`
	// Faults had stopped by Calm, and the load and the reading by Ended.
	Began, Calm, Ended time.Time
	// Watched is when the hubs were last polled. The reading after that can take seconds.
	Watched         time.Time
	Hubs, Cloudlets []string
	Scenes          []Scene
	// Halves gives, for each scene that a ruling may split, the one that then stands for its eastern reports.
	Halves map[int]int `json:",omitempty"`

	Districts []District `json:",omitempty"`
	DistrictK int        `json:",omitempty"`

	Reports []*Report
	// Lines are what the logs held, at the end, of the reporters whose reports were carried or corrected.
	Lines   []Line `json:",omitempty"`
	Rulings []Ruling
	// Confirmed has the time at which each ruling was, by its note.
	Confirmed map[string]time.Time
	// Accepts are the moments at which `accept-loss` was first sent.
	Accepts []Accept
	Bans    []Ban
	Probes  []Reading[Probe]

	// A hub's answer is recorded only if it differs from what that hub said before.
	Latest   []Reading[Edition]
	Rankings []Reading[Ranking]
	Formats  []Reading[Format]
	Steps    []Reading[Step]
	Changes  []Reading[Change]
	Showings []Reading[Showing]
	Quotes   []Reading[Quote]
	// Servers has the Crest-Hub header behind each of Latest and Streamed, under the same time. A new hub takes the place, and so the name, of the one that it replaces.
	Servers []Reading[string]
	// Streamed are all the rankings that the hubs' event streams gave, and Pulses
	// the last of them whenever a stream showed that it was alive.
	Streamed []Reading[Ranking]
	Pulses   []Reading[Edition]
	// Originals are the answers, at the end, for the full-size photos that were asked for.
	Originals []Reading[Original]
	// Lookups are what /v1/events said of every ID at the end, and Leads of every provisional one that was announced.
	Lookups, Leads []Reading[Lookup]
	// Holdings are the lengths of each hub's lists at the end.
	Holdings []Reading[Holding]
	// Lists has each incident that Handlings names.
	Lists     []Reading[List]
	Handlings []Handling

	// CallLists are each hub's calls at the end, and CallDecisions the notes of the decisions on them that
	// were confirmed. ShutOut are the cloudlets that someone else had retired or revoked by then, and so may keep some.
	CallLists              []Reading[CallList]
	CallDecisions, ShutOut []string

	// Arrivals say of each tick whether it was on the board in time.
	Arrivals []Arrival `json:",omitempty"`

	// Provisionals and DecisionsApart are the rankings, and the confirmed decisions, at nodes that worked by themselves.
	Provisionals   []Provisional   `json:",omitempty"`
	DecisionsApart []DecisionApart `json:",omitempty"`
	Quarrels       []Quarrel       `json:",omitempty"`
	// Rescues are the rows on which both a commander and a site have decided.
	Rescues []Reading[Rescue] `json:",omitempty"`
	// Missions are the crews' reports that a hub confirmed.
	Missions []Reading[Mission] `json:",omitempty"`
	// Homecomings are the notes of the decisions that the hubs showed during the run.
	Homecomings []Reading[string] `json:",omitempty"`
	// Answers are those that came to the Queries for rankings on demand. Natures has an entry for each scene.
	Queries int
	Answers []Reading[Answer]
	Natures []Nature
	// Refusals are the queries that got no answer.
	Refusals   []Reading[Refusal]
	Rejections []Reading[Rejection]
	// Gazetteers give places to the scenes that have no pins.
	Gazetteers []Gazetteer

	// Attached means that someone else ran the cluster, so that the rest is unknown.
	Attached bool
	Faults   []Fault
	Forks    []Fork
	Restores []Restore
	Traffic  []Traffic
	// Leaders has an entry whenever the hubs name another leader.
	Leaders []Reading[string]
	// PowerCuts has each one of the faults that cut power, in order for each node.
	PowerCuts    []PowerCut `json:",omitempty"`
	Crashes      []Crash
	Verification *Verification
}

// Verification is the outcome of `crest verify` on the stopped cluster.
type Verification struct {
	Passed bool
	// Said starts with how it exited, if it failed.
	Said string
}

// Scene is a true event.
type Scene struct {
	Name string
	Location
}

// Report is one report, with every attempt to send it.
type Report struct {
	Cloudlet string
	// Log is 0 for the cloudlet's first log, or else the Log of a Fork.
	Log          int `json:",omitempty"`
	ID, Reporter string
	// Scene is an index in Record.Scenes.
	Scene int
	// East means that its pin is in the eastern half of a scene that has Halves.
	East bool `json:",omitempty"`
	// Denies means that it says the scene's trouble is not real, or is over.
	Denies bool `json:",omitempty"`
	// Call means that it ticks that a life is in danger.
	Call bool `json:",omitempty"`
	// Insists means that it ticks that again, without a contact.
	Insists bool `json:",omitempty"`
	// Aside, if set, is its whole text: a possible plea, or its sender's next word. Denies is then set too, since it tells of no trouble.
	Aside string `json:",omitempty"`
	// Corrects is the ID of a report at another cloudlet. Withdraws means that nothing takes that one's place.
	Corrects  string `json:",omitempty"`
	Withdraws bool   `json:",omitempty"`
	// Form means that it is sent through the citizens' form, and Photo that it has one.
	Form, Photo bool `json:",omitempty"`
	Attempts    []Attempt
}

// Seq is 0 if no receipt came.
func (r *Report) Seq() (seq uint64) {
	for _, a := range r.Attempts {
		seq = max(seq, a.Seq)
	}
	return seq
}

// Attempt is one POST /v1/reports.
type Attempt struct {
	Sent, Done time.Time
	// Altered marks other content under the same id. It is sent only after a receipt.
	Altered bool `json:",omitempty"`
	// Status is 0 if no answer came.
	Status   int
	Producer string `json:",omitempty"`
	Seq      uint64 `json:",omitempty"`
}

// Open reports whether the attempt left the sender without a receipt or a
// refusal. A cloudlet that waits for its mirror gives 202, and no seq yet.
func (a Attempt) Open() bool {
	return a.Status == 0 || a.Status == http.StatusAccepted || a.Status == http.StatusRequestTimeout || a.Status >= http.StatusInternalServerError
}

// Accept is an operator giving up a cloudlet's lost reports.
type Accept struct {
	Cloudlet string
	At       time.Time
}

// Reading is something that a hub said, and when the answer arrived.
type Reading[T any] struct {
	Hub   string
	At    time.Time
	Value T
}

// Holding counts a hub's steps and announcements.
type Holding struct{ Steps, Changes int }

// Fault is something done to nodes or to their links.
type Fault struct {
	// Number counts the faults of the plan from 1. It is 0 for those that every run has, and for parts of others.
	Number   int `json:",omitempty"`
	Kind     string
	Nodes    []string
	From, To time.Time
	// LosesDisk means that the node started on an empty folder or an older one.
	LosesDisk bool `json:",omitempty"`
	// FillsDisk means that its disk had no room.
	FillsDisk bool `json:",omitempty"`
	// Unhealed means that the run gave up waiting for its end.
	Unhealed bool `json:",omitempty"`
	// Failure is what went wrong while it was inflicted or undone, such as an operator's command.
	Failure string `json:",omitempty"`
}

// Isolate ends the Kind of each fault that cuts a hub off from the other hubs.
const Isolate = "isolate"

// Upgrade is the Kind of the fault in which every node restarts as another release.
const Upgrade = "upgrade"

// Fork is a cloudlet starting on an empty folder, or on an old copy of one.
type Fork struct {
	Cloudlet string
	// The new Log holds the first Shared reports of the log Parent.
	Log, Parent int
	Shared      uint64
	At          time.Time
	// Clone means that the parent runs on beside it, for at least NoticeClone.
	Clone bool
}

// CloneFault is the Kind of the fault that runs a clone.
const CloneFault = "clone"

// BinsPerEpoch is how finely Traffic divides time.
const BinsPerEpoch = 50

// Traffic is the IP bytes sent into one cloudlet's links, counted outside the nodes.
type Traffic struct {
	Cloudlet string
	Budget   int64
	// Up and Down hold a sum for each bin of time after From.
	From     time.Time
	Up, Down []int64
}

// Write saves the record as JSON.
func (r *Record) Write(path string) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}

// Read loads a record that Write saved.
func Read(path string) (*Record, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s is not a record of `crest-bench torture`: %w", path, err)
	}
	return r, nil
}

func parse(data []byte) (*Record, error) {
	var r Record
	if err := json.Unmarshal(data, &r); err != nil {
		return nil, err
	}
	if r.Settings.EpochMs <= 0 || r.Settings.K <= 0 {
		return nil, fmt.Errorf("it has the settings %+v", r.Settings)
	}
	if len(r.Answers)+len(r.Districts) > 0 && len(r.Natures) != len(r.Scenes) {
		return nil, fmt.Errorf("it has %d natures for %d scenes", len(r.Natures), len(r.Scenes))
	}
	for scene, half := range r.Halves {
		if min(scene, half) < 0 || max(scene, half) >= len(r.Scenes) {
			return nil, fmt.Errorf("scene %d or its half %d is no scene", scene, half)
		}
	}
	for i, report := range r.Reports {
		if report == nil || report.Scene < 0 || report.Scene >= len(r.Scenes) {
			return nil, fmt.Errorf("report %d is of no scene", i)
		}
	}
	return &r, nil
}
