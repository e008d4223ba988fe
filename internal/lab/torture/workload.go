package torture

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"crest/internal/lab/history"
	"crest/internal/lab/picture"
)

const (
	// Scenes lie on a grid, about 5 km apart, and pins within 20 m of them.
	gridSide    = 16
	gridDegrees = 0.05
	pinDegrees  = 0.0002

	// leaders is how many scenes get most of the reports at one time. They come
	// in twins that are always reported together, so scores tie.
	leaders   = 40
	reporters = 2000
	spammer   = "spammer"
	// phone is in every other report, and no viewer may read it.
	phone = "555-0142"
)

var (
	happenings = []string{"Fire at %s", "Gas leak at %s", "People trapped at %s", "Ambulance needed at %s"}
	denials    = []string{"There is no fire at %s", "There is no gas leak at %s", "Nobody is trapped at %s", "No ambulance needed at %s"}
)

// isLocal reports whether only one cloudlet hears a scene, which is true of every third.
func isLocal(scene int) bool { return scene%3 == 0 }

// isPinned reports whether a scene's reports have a position. The others' have only its name.
func isPinned(scene int) bool { return scene%9 != 0 }

// scenes returns the true events. Their names differ in at least two syllables.
func scenes() (all []history.Scene) {
	syllables := strings.Fields("bor dak fen gul hix jom kav lut mez nip pod quo rus tib vel zan")
	for i := range gridSide * gridSide {
		row, column := i/gridSide, i%gridSide
		name := syllables[row] + syllables[column] + syllables[(row+column)%gridSide]
		all = append(all, history.Scene{
			Name:     strings.ToUpper(name[:1]) + name[1:],
			Location: history.Location{Lat: 29.0123 + float64(row)*gridDegrees, Lon: -90.0123 + float64(column)*gridDegrees},
		})
	}
	return all
}

// crowd decides what is reported. Its mood changes every few epochs: scores are
// skewed or flat by turns, some leaders give way to others, and just before an
// epoch's end a scene erupts from nothing.
type crowd struct {
	dice  *rand.Rand
	epoch time.Duration
	// order lists the scenes, the leaders first.
	order    []int
	flat     bool
	erupting int
	eruptsAt time.Time
	moodEnds time.Time
}

const moodEpochs = 5

// next returns the scenes that one person reports now.
func (c *crowd) next(now time.Time) []int {
	if !now.Before(c.moodEnds) {
		c.changeMood(now)
	}
	switch roll := c.dice.Float64(); {
	case roll < 0.3 && now.After(c.eruptsAt) && now.Before(c.eruptsAt.Add(c.epoch)):
		return []int{c.erupting}
	case roll > 0.75:
		return []int{c.order[leaders+c.dice.IntN(len(c.order)-leaders)]}
	}
	share := c.dice.Float64()
	if !c.flat {
		share *= share * share
	}
	pair := 2 * int(share*leaders/2)
	return c.order[pair : pair+2 : pair+2]
}

func (c *crowd) changeMood(now time.Time) {
	for range leaders / 4 {
		a, b := c.dice.IntN(leaders), c.dice.IntN(2*leaders)
		c.order[a], c.order[b] = c.order[b], c.order[a]
	}
	c.flat, c.moodEnds = !c.flat, now.Add(moodEpochs*c.epoch)
	c.erupting = c.order[2*leaders+c.dice.IntN(leaders)]
	epochEnd := time.UnixMilli((now.UnixMilli()/c.epoch.Milliseconds() + 3) * c.epoch.Milliseconds())
	c.eruptsAt = epochEnd.Add(-c.epoch / 4)
}

// reporter draws from so few that many report one scene again.
func (c *crowd) reporter() string {
	switch roll := c.dice.Float64(); {
	case roll < 0.05:
		return ""
	case roll < 0.1:
		return spammer
	}
	return fmt.Sprint("phone-", c.dice.IntN(reporters))
}

// cloudlet sends half of a scene's reports to one cloudlet, and spreads the rest unevenly.
func (c *crowd) cloudlet(scene, cloudlets int) int {
	if c.dice.IntN(2) == 0 {
		return scene % cloudlets
	}
	return int(c.dice.Float64() * c.dice.Float64() * float64(cloudlets))
}

// content is the body of a report.
type content struct {
	ID       string            `json:"id"`
	Reporter string            `json:"reporter,omitempty"`
	Text     string            `json:"text"`
	Location *history.Location `json:"location"`
	Danger   bool              `json:"danger,omitempty"`
	Contact  string            `json:"contact,omitempty"`

	Corrects  string `json:"corrects_id,omitempty"`
	Withdraws bool   `json:"withdraws,omitempty"`
}

// contentOf makes a report's body, the same each time. Altered, it tells of another scene.
func contentOf(r *history.Report, all []history.Scene, altered bool) (c content, photo []byte) {
	if r.Withdraws {
		return content{ID: r.ID, Reporter: r.Reporter, Corrects: r.Corrects, Withdraws: true}, nil
	}
	if r.Aside != "" {
		return content{ID: r.ID, Reporter: r.Reporter, Text: r.Aside}, nil
	}
	index := r.Scene
	if altered {
		index = (index + 1) % len(all)
	}
	var seed [32]byte
	copy(seed[:], r.ID)
	dice := rand.New(rand.NewChaCha8(seed))
	wordings := happenings
	if r.Denies {
		wordings = denials
	}
	c = content{ID: r.ID, Reporter: r.Reporter, Corrects: r.Corrects, Text: fmt.Sprintf(wordings[index%len(wordings)], all[index].Name)}
	if at := all[index].Location; isPinned(r.Scene) {
		c.Location = &history.Location{Lat: at.Lat + (dice.Float64()-0.5)*pinDegrees, Lon: at.Lon + (dice.Float64()-0.5)*pinDegrees}
	}
	if r.Scene == wideScene {
		c.Location.Lon += halfOffset(r.East)
	}
	if r.Call {
		c.Danger, c.Contact = true, r.ID
	}
	c.Danger = c.Danger || r.Insists
	var number int
	if _, notFromLoad := fmt.Sscanf(r.ID, reportID, &number); dice.IntN(50) == 0 && notFromLoad == nil {
		photo = picture.Draw(dice, number)
	}
	if dice.IntN(2) == 0 {
		c.Text += ", call " + phone
	}
	return c, photo
}
