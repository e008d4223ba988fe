package train

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/viterin/vek/vek32"

	"crest/internal/step/sense"
)

// smallTutor has been through two rounds of a thirtieth of the course.
func smallTutor(t *testing.T) *tutor {
	t.Helper()
	c, err := NewCourse()
	if err != nil {
		t.Fatal(err)
	}
	c.Corpus = slices.DeleteFunc(c.Corpus, func(m Message) bool { return xxhash.Sum64String(m.Text)%30 != 0 })
	c.Talks, c.Settled = c.Talks[:4], nil
	tutor, err := newTutor(c, 7)
	if err != nil {
		t.Fatal(err)
	}
	for language, g := range tutor.writer.grammars {
		g.patterns = nil
		tutor.writer.grammars[language] = g
	}
	tutor.teach(2)
	return tutor
}

func TestTrainingGoesOnFromJustTheWeightsThatItIsGiven(t *testing.T) {
	want, resumed := sense.Builtin().Weights(), newFit(1)
	resumed.resume(want)
	model, err := sense.Decode(resumed.encoded(want.Words))
	if err != nil {
		t.Fatal(err)
	}
	got := model.Weights()
	if !slices.Equal(got.Dense, want.Dense) || got.Wording != want.Wording || 100*len(got.Vectors) < 99*len(want.Vectors) { // Rounding leaves a few too short to keep.
		t.Error("the weights have changed")
	}
	for feature, vector := range got.Vectors {
		if vector != want.Vectors[feature] {
			t.Fatalf("the vector of %v has changed", feature)
		}
	}
}

// The floats are the plain model of the packed integers that ship.
func TestTheNetworkRepeatsAndScoresAlikeInIntegers(t *testing.T) {
	tutor := smallTutor(t)
	if !bytes.Equal(tutor.weights, smallTutor(t).weights) {
		t.Error("one seed gave two networks")
	}
	integers, err := sense.Decode(tutor.weights)
	if err != nil {
		t.Fatal(err)
	}
	for row := range tutor.vectors {
		if vek32.Norm(tutor.vectors[row][:]) < leastVector { // which the file leaves out
			tutor.vectors[row] = vector{}
		}
	}
	floats := pass{network: &tutor.network}
	var apart, pairsApart, spread float64
	for _, m := range tutor.Corpus {
		text := tutor.current.reader.Example(tutor.writer.vary(tutor.writer.bury(m)).report(), false)
		got := integers.Score(text)
		e := tutor.exercises([]lesson{{text: text}}, false)[0]
		floats.embed(e)
		scores := floats.score()
		floats.meetWording(e, scores)
		for o, want := range scores {
			apart, spread = apart+math.Abs(float64(got[o])/sense.Unit-float64(want)), spread+math.Abs(float64(want))
		}
		floats.digest()
		with, gist := pair{}, integers.Gist(text)
		with.facts.Facts[0], with.facts.Facts[2] = uint64(m.Kinds), xxhash.Sum64String(m.Text)&xxhash.Sum64String(m.Text+".")
		pairsApart += math.Abs(float64(integers.Ends(&gist, &with.facts))/sense.Unit - float64(floats.ends(&with)))
	}
	if n := float64(len(tutor.Corpus)); apart > spread/50 || pairsApart/n > 0.15 {
		t.Errorf("the answers differ by %.3f of their size, and the pairs by %.3f", apart/spread, pairsApart/n)
	}
}

// Moving a weight as learn says must lower the loss, and by as much as it says.
func TestTheNetworksGradientsAreThoseOfItsLoss(t *testing.T) {
	tutor := smallTutor(t)
	l := tutor.laidOut(lesson{Message: Message{Text: "the shed fire is not out, but we got the kids to the car"}, earlier: []earlier{{text: "Fire in the shed", ticked: true, ends: true}}})
	e := tutor.exercises([]lesson{l}, true)[0]
	e.known, e.want = 1<<sense.Danger, 1<<sense.Danger
	change := make([]float32, sense.DenseLen)
	p := pass{network: &tutor.network, change: change}
	p.embed(e)
	p.learn(e)
	row := e.places[3][0]
	var rowChange vector
	for at, rows := range p.kept {
		if slices.Contains(rows, row) {
			addScaled(rowChange[:], p.words.miss.row(at), 1)
		}
	}
	gain := func() float64 {
		for _, l := range layers {
			tutor.turn(l)
		}
		p.embed(e)
		danger := chanceOf(p.score()[sense.Danger])
		p.digest()
		return math.Log(float64(danger)) + math.Log(float64(chanceOf(p.ends(&e.pairs[0]))))
	}
	for name, c := range map[string][2][]float32{"dense": {p.dense, change}, "vector": {p.vectors[row][:], rowChange[:]}} {
		weights, by := c[0], c[1]
		var length float64
		for _, x := range by {
			length += float64(x * x)
		}
		step, before := 1e-3/math.Sqrt(length), gain()
		saved := slices.Clone(weights)
		for i := range weights {
			weights[i] += float32(step) * by[i]
		}
		if ratio := (gain() - before) / (step * length); math.Abs(ratio-1) > 0.1 {
			t.Errorf("a step of the %s weights gained %.2f of what its gradient said", name, ratio)
		}
		copy(weights, saved)
	}
}

func TestTheBuiltInNetworkFitsItsConversations(t *testing.T) {
	talks, err := Talks()
	if err != nil {
		t.Fatal(err)
	}
	talks = slices.DeleteFunc(talks, func(talk Talk) bool { return len(talk.Reports) == 0 })
	for i := range talks {
		talks[i].Replies = slices.DeleteFunc(talks[i].Replies, func(r Reply) bool { return Message{Text: r.Text}.hasSlots() })
	}
	if s := NewJudge(sense.Builtin()).ScoreTalks(talks); s.Heard.Value() < 0.85 || s.Ended.Value() > 0.01 {
		t.Errorf("train the network again, as doc.go says: %v", s)
	}
}

func FuzzParseTalks(f *testing.F) {
	f.Add("= trouble power\n> no power\n+ it is back | lights on\n")
	f.Add("= ends\nno power | it is back\n")
	f.Fuzz(func(t *testing.T, text string) {
		scenes, _ := parseTalks(text)
		pairs, _ := ParsePairs(text)
		for _, talk := range append(scenes, pairs...) {
			if talk.Label.Stance == Unlabelled || slices.ContainsFunc(talk.Replies, func(r Reply) bool { return r.Says == 0 }) {
				t.Errorf("%q gives a talk without a label", text)
			}
		}
	})
}
