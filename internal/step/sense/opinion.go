package sense

import "slices"

// The two models are about as good as each other, and err on different texts. So where the linear one is in doubt,
// each score is the mean of the two. journal/second-opinion.md has what that gains.

const (
	// The linear model is sure of a trouble, of its danger or calm, and of a kind, when they are this far past even odds or the bar.
	sureTrouble, sureDanger, sureKind = 4 * Unit, 2 * Unit, 2 * Unit
	// These bring the network's scores to the linear model's bars.
	stanceLift, dangerLift, kindLift = Unit / 3, -Unit / 6, Unit
	// surelyCalm is the network's score below which it may count against a call.
	surelyCalm = -4 * Unit
)

// opinion is what the network makes of a text. The zero one changes nothing.
type opinion struct {
	given  bool
	scores [Answers]int32
}

// opinionOn reads t, unless the linear model is sure of all that it says.
func (n *Network) opinionOn(t *Text, v *Verdict, whole *sums) opinion {
	if n == nil || v.Foreign {
		return opinion{}
	}
	if fromBar := v.Scores[Danger] - dangerBar; v.Scores[Trouble] > sureTrouble && max(fromBar, -fromBar) > sureDanger {
		for k := range Kinds {
			if pooled(k, whole, t.sums, t.Emphasis()) > sureKind {
				return opinion{}
			}
		}
	}
	return opinion{true, n.Score(t)}
}

// leads returns by how much a trouble outscores every other stance, and a dispute every aside.
func (o *opinion) leads() (trouble, dispute int32) {
	stances := o.scores[FirstStance:SaysDanger]
	aside := slices.Max(stances[2:])
	return stances[0] - max(stances[1], aside), stances[1] - aside
}

// revise takes nothing from a trouble that is stated plainly, nor from a call that is about somebody. It leaves a dispute to the rules that check those.
func (o *opinion) revise(v *Verdict, t *Text) {
	if !o.given {
		return
	}
	trouble, _ := o.leads()
	trouble += stanceLift
	raises, isDispute := trouble > v.Scores[Trouble], v.Scores[Dispute] > 0 && v.Scores[Trouble] < 0
	if raises && !isDispute || !raises && !t.plain {
		v.Scores[Trouble] = (v.Scores[Trouble] + trouble) / 2
	}
	danger := o.scores[SaysDanger] + dangerLift
	if weakensACall := v.Dire() && danger < v.Scores[Danger]; !weakensACall || danger < surelyCalm && !t.tellsOfAnyone() {
		v.Scores[Danger] = (v.Scores[Danger] + danger) / 2
	}
}

// personal are the parts that words play in a text that is about somebody, or asks for something.
var personal = []Feature{named("=person"), named("=we"), named("=our"), named("=need"), named("=help"), named("=please"), named("=urgent")}

func (t *Text) tellsOfAnyone() bool {
	return slices.ContainsFunc(t.Tokens, func(token Token) bool { return slices.Contains(personal, token.Word.symbol) })
}

// disputes reports whether the network is sure that a text which is no trouble is a dispute, and the linear model does not outweigh that.
func (o *opinion) disputes(v *Verdict) bool {
	_, dispute := o.leads()
	return o.given && dispute > 3*Unit/2 && v.Scores[Dispute]+dispute > 0
}

func (o *opinion) onKind(k int, linear int32) int32 {
	if !o.given {
		return linear
	}
	return (linear + o.scores[k] + kindLift) / 2
}
